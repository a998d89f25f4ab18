#include "operations/outstation/point_list.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

constexpr ZoneId kMaxAddressableZone{788'000};
static_assert(get_address(kMaxAddressableZone, ZoneSignal{19}) < 1U << 24U && kEnumeratorCount<ZoneSignal> <= 20);

}  // namespace

std::vector<PointDescription> list_points(const AreaCatalog& catalog) {
  std::vector<PointDescription> points;
  for_each_enumerator<AreaSignal>([&](AreaSignal signal) {
    points.push_back({get_address(signal), "", std::string(get_name(signal)), signal == AreaSignal::events_lost});
  });
  for_each_enumerator<Alarm>([&](Alarm alarm) {
    points.push_back({get_address(alarm), "", fmt::format("alarm_{}", get_name(alarm))});
  });
  for (const auto* substations : {&catalog.get_area().substations, &catalog.get_area().tie_substations}) {
    for (const NodeId substation : *substations) {
      for_each_enumerator<SubstationSignal>([&](SubstationSignal signal) {
        points.push_back(
            {get_address(substation, signal), catalog.get_node_name(substation), std::string(get_name(signal))});
      });
    }
  }
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    if (get_point_id(zone) > kMaxAddressableZone) {
      throw InputError(fmt::format("zone \"{}\" has the id {}, but IEC 60870-5-104 has addresses only up to the id {}",
                                   zone.name, to_underlying(get_point_id(zone)), to_underlying(kMaxAddressableZone)));
    }
    for_each_enumerator<ZoneSignal>([&](ZoneSignal signal) {
      const bool is_pulse = signal >= ZoneSignal::tripped && signal <= ZoneSignal::cleared_by_main;
      points.push_back({get_address(zone, signal), zone.name, std::string(get_name(signal)), is_pulse});
    });
  }
  std::ranges::sort(points, {}, &PointDescription::address);
  return points;
}

std::uint16_t get_common_address(const MasterDaemonConfig& config) {
  return config.outstation.value_or(OutstationConfig{})
      .common_address.value_or(to_underlying(config.master.area.id) + 1);
}

}  // namespace wabp
