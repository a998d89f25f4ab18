#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

constexpr int kFaultCount = 5;
constexpr Duration kFirstFaultTime = 2500ms;
/// Local relays have cleared a missed fault before the next one.
constexpr Duration kFaultSpacing = 900ms;

struct Tally {
  int protected_count = 0;
  int unprotected_count = 0;
};

/// An area with a few random, lasting failures, in which the status is read just before each fault.
class PredictionRun : AreaHarness {
 public:
  explicit PredictionRun(unsigned seed) : AreaHarness(format_events(seed)), random_(seed) {}

  void check_faults(Tally& tally) {
    const Timestamp start = now;
    for (int count = 0; count < 3; ++count) {
      inject_failure();
    }
    for (unsigned index = 0; index < kFaultCount; ++index) {
      run_for(start + kFirstFaultTime + index * kFaultSpacing - 1ms - now);
      const OrderedJson summary = summarize_status();
      run_for(100ms);
      const std::vector<InjectedFault>& faults = grid.get_record().faults;
      if (const auto fault = std::ranges::find(faults, index, &InjectedFault::event_index); fault != faults.end()) {
        check_fault(*fault, summary, tally);
      }
    }
  }

 private:
  static std::string format_events(unsigned seed) {
    std::string events;
    for (int index = 0; index < kFaultCount; ++index) {
      events += fmt::format("[[event]]\nat_ms = {}\naction = 'fault'\ntype = 'abc'\nelement = '{}'\n",
                            (kFirstFaultTime + index * kFaultSpacing) / 1ms,
                            index == kFaultCount - 1 && seed % 2 == 0 ? "bus" : "line");
    }
    return events;
  }

  template <class Items>
  auto& draw_item(Items& items) {
    return items[random_() % items.size()];
  }

  void restart_node(NodeId node) {
    kill_node(node);
    start_node(node);
  }

  void inject_failure() {
    const NodeId master = draw_item(area.masters);
    const NodeId peer = get_peer_master(area, master);
    const NodeId substation = draw_item(area.substations);
    Host& host = get_host(substation);
    const std::vector<std::function<void()>> failures{
        [&] {
          extra_delays[{master, substation}] = 1h;
        },
        [&] {
          extra_delays[{substation, master}] = 1h;
        },
        [&] {
          extra_delays[{master, substation}] = extra_delays[{substation, master}] = 1h;
        },
        [&] {
          extra_delays[{master, substation}] = extra_delays[{peer, substation}] = 1h;
        },
        [&] {
          extra_delays[{master, substation}] = extra_delays[{peer, substation}] = 20ms;
        },
        [&] {
          extra_delays[{substation, master}] = extra_delays[{substation, peer}] = 120ms;
        },
        [&] {
          extra_delays[{master, peer}] = 1h;
        },
        [&] { kill_node(substation); },
        [&] { host.is_trip_output_down = true; },
        [&] {
          draw_item(host.substation_config.zones).settings.pickup_milli_pu += 10;
          restart_node(substation);
        },
        [&] {
          draw_item(get_host(master).master_config.zones).settings.pickup_milli_pu += 10;
          restart_node(master);
        },
        [&] {
          draw_item(host.keys).key[0] ^= 1U;
          restart_node(substation);
        },
        [&] {
          host.substation_config.areas[0].starts_in_shadow_mode = true;
          restart_node(substation);
        }};
    const std::size_t kind = random_() % failures.size();
    failures[kind]();
    description_ += fmt::format(" failure {} of master {} and substation {};", kind, to_underlying(master),
                                to_underlying(substation));
  }

  OrderedJson summarize_status() {
    std::vector<OrderedJson> statuses;
    MasterDaemonConfig config;
    for (const NodeId master : area.masters) {
      const NodeId peer = get_peer_master(area, master);
      config = {.master = get_host(master).master_config};
      config.runtime.peers.push_back({.id = peer, .name = get_host(peer).master_config.name});
      statuses.push_back(make_status_json(AreaCatalog(config), get_status(master)));
    }
    return summarize_area(AreaCatalog(config), statuses);
  }

  void check_fault(const InjectedFault& fault, const OrderedJson& summary, Tally& tally) {
    const bool has_tripped = std::ranges::all_of(fault.necessary_breakers, [&](TerminalId breaker) {
      return std::ranges::any_of(grid.get_record().breaker_operations, [&](const BreakerOperation& operation) {
        return operation.breaker == breaker && operation.origin == TripOrigin::wabp &&
               operation.tripped_at >= fault.periods.front().from;
      });
    });
    const OrderedJson& rows = summary["unprotected_zones"];
    const auto row = std::ranges::find_if(rows, [&](const OrderedJson& zone) { return zone["zone_id"] == fault.zone; });
    ++(row == rows.end() ? tally.protected_count : tally.unprotected_count);
    EXPECT_EQ(has_tripped, row == rows.end()) << plan.zones[to_underlying(fault.zone)].name << " reads "
                                              << (row == rows.end() ? "protected" : row->dump()) << description_;
  }

  std::mt19937 random_;
  std::string description_;
};

TEST(StatusPrediction, ZoneTripsIfAndOnlyIfItReadsProtected) {
  // WABP_PREDICTION_RUNS extends the sweep.
  const char* run_count = std::getenv("WABP_PREDICTION_RUNS");
  Tally tally;
  for (unsigned seed = 0; seed < (run_count != nullptr ? std::stoul(run_count) : 20); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PredictionRun(seed).check_faults(tally);
  }
  fmt::print("{} faults of protected zones, {} of unprotected zones\n", tally.protected_count, tally.unprotected_count);
  EXPECT_GE(tally.protected_count, 50);
  EXPECT_GE(tally.unprotected_count, 15);
}

}  // namespace
}  // namespace wabp
