#include "operations/monitor/point_list_export.hpp"

#include "operations/monitor/text_output.hpp"
#include "operations/outstation/point_list.hpp"

namespace wabp {

std::string format_point_list(const std::vector<MasterDaemonConfig>& masters) {
  std::string text = format_csv_row({"area", "common_address", "address", "element", "signal", "kind"});
  for (const MasterDaemonConfig& config : masters) {
    for (const PointDescription& point : list_points(AreaCatalog(config))) {
      text += format_csv_row({to_underlying(config.master.area.id), get_common_address(config), point.address,
                              point.element, point.signal, point.is_pulse ? "pulse" : "state"});
    }
  }
  return text;
}

}  // namespace wabp
