#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/monitor/order_continuity.hpp"
#include "operations/monitor/order_migration.hpp"
#include "operations/monitor/rollout_directory.hpp"
#include "planning/planner/deployment.hpp"
#include "platform/config/config_file.hpp"
#include "protocol/orders/rollout_procedure.hpp"

namespace wabp {
namespace {

struct RolloutArguments {
  std::string step;
  std::string path;
  std::string key_file;
  double timeout_ms = to_milliseconds(kDefaultOrderTimeout);
  bool skips_block_check = false;
};

/// Returns the running zones for which a recovered master raises Alarm::rollout_awaits_commit. Adds the areas with
/// moved zones and no answer from a recovered master to `silent_areas`.
std::vector<ZoneConfig> fetch_unadopted_zones(RolloutDirectory& directory, std::set<AreaId>& silent_areas) {
  std::vector<ZoneConfig> zones;
  for (const MasterConfig& config : directory.get_files().running) {
    if (std::ranges::none_of(config.zones, [](const ZoneConfig& zone) { return zone.former_areas.has_value(); })) {
      continue;
    }
    std::set<std::pair<ZoneId, std::uint32_t>> unadopted;
    silent_areas.insert(config.area.id);
    for (const NodeId master : config.area.masters) {
      try {
        const OrderState state = directory.fetch_state(master);
        if (!state.has_recovered) {
          continue;
        }
        for (const ZoneOwnership& zone : state.zones) {
          if (zone.inhibition == Alarm::rollout_awaits_commit) {
            unadopted.emplace(zone.zone, zone.ownership_id);
          }
        }
        silent_areas.erase(config.area.id);
      } catch (const std::runtime_error&) {
        continue;
      }
    }
    std::ranges::copy_if(config.zones, std::back_inserter(zones), [&](const ZoneConfig& zone) {
      return unadopted.contains({zone.id, zone.ownership_id.value_or(0)});
    });
  }
  return zones;
}

std::vector<OperatorOrder> read_former_orders(const MasterClients& masters, const ZoneConfig& zone,
                                              std::map<AreaId, std::vector<OperatorOrder>>& area_orders) {
  std::set<AreaId> areas{zone.area};
  for (const FormerArea& former : zone.former_areas.value()) {
    areas.insert(former.area);
  }
  std::vector<OperatorOrder> orders;
  for (const AreaId area : areas) {
    if (!area_orders.contains(area)) {
      area_orders[area] = fetch_logged_orders(masters, area).value_or(std::vector<OperatorOrder>());
    }
    std::ranges::copy(area_orders[area], std::back_inserter(orders));
  }
  return orders;
}

/// Adopts the running zones that release 0.6.0 moved, or whose `adopt` all nodes have lost.
void adopt_running_zones(RolloutDirectory& directory, const std::vector<ZoneConfig>& unadopted_zones,
                         const RolloutArguments& arguments, RolloutOptions options) {
  std::vector<MovedZone> zones;
  RolloutState state;
  std::map<AreaId, std::vector<OperatorOrder>> area_orders;
  for (const ZoneConfig& zone : unadopted_zones) {
    if (zone.ownership_id && !arguments.skips_block_check) {
      throw UnconfirmedError(fmt::format(
          R"(the zone "{}" awaits a commit, but {} has no running files for its move. Use the directory that began )"
          "the rollout, or give the zone's blocks again and pass --skip-block-check to `commit`",
          zone.name, arguments.path));
    }
    zones.push_back({zone, zone.ownership_id ? std::nullopt : std::optional(zone)});
    if (zone.ownership_id) {
      continue;
    }
    try {
      for (const OperatorOrder& order :
           list_inherited_orders(zone, read_former_orders(directory.get_running_masters(), zone, area_orders))) {
        state.merge_order(order);
      }
    } catch (const std::runtime_error& error) {
      throw UnconfirmedError(error.what());
    }
  }
  const RolloutFiles files{directory.get_files().running, directory.get_files().running};
  options.skips_release = true;
  RolloutProcedure(directory, files, zones, state, std::move(options)).commit_rollout();
  fmt::print("Adopted {} zones that had moved earlier, with their blocks.\n", zones.size());
}

void run_rollout_step(const RolloutArguments& arguments) {
  RolloutDirectory directory(arguments.path);
  RolloutOptions options{read_operator_key(arguments.key_file), from_milliseconds(arguments.timeout_ms)};
  const RolloutState state = directory.read_state();
  std::set<AreaId> silent_areas;
  if (const auto zones = state.phase == RolloutPhase::planned ? fetch_unadopted_zones(directory, silent_areas)
                                                              : std::vector<ZoneConfig>();
      !zones.empty()) {
    adopt_running_zones(directory, zones, arguments, options);
  }
  const std::vector<MovedZone> zones = directory.get_files().list_moved_zones();
  for (const AreaId area : silent_areas) {
    // A release would hide that such a zone's inherited orders have yet to be signed.
    const auto may_lack_migration = [&](const MovedZone& zone) {
      return zone.running && zone.running->area == area && zone.running->former_areas && !zone.running->ownership_id;
    };
    if (!directory.has_pending_rollout() ||
        (!arguments.skips_block_check && std::ranges::any_of(zones, may_lack_migration))) {
      throw UnconfirmedError(
          fmt::format("no master of area {} answers and has recovered its orders", to_underlying(area)));
    }
  }
  if (!directory.has_pending_rollout()) {
    fmt::print("No zone awaits a move to another area.\n");
    return;
  }
  options.skips_release = arguments.skips_block_check;
  options.save_state = [&](const RolloutState& saved) { directory.write_state(saved); };
  RolloutProcedure procedure(directory, directory.get_files(), zones, state, options);
  if (arguments.step == "begin") {
    procedure.begin_rollout();
    fmt::print("Released {} zones, which now trip nothing. Deploy the new files, then run `wabp rollout commit`.\n",
               zones.size());
  } else if (arguments.step == "commit") {
    procedure.commit_rollout();
    remove_running_files(arguments.path);
    fmt::print("Committed: {} zones and their blocks are in their new areas.\n", zones.size());
  } else {
    procedure.abort_rollout();
    directory.remove_state();
    fmt::print("Aborted: {} zones and their blocks are in their former areas. The plan still moves them.\n",
               zones.size());
  }
}

ExitStatus run_rollout_command(const RolloutArguments& arguments) {
  if (arguments.skips_block_check && arguments.step != "commit") {
    throw InputError(fmt::format("--skip-block-check is an option of `commit`, not of `{}`", arguments.step));
  }
  try {
    run_rollout_step(arguments);
    return ExitStatus::success;
  } catch (const UnconfirmedError& error) {
    const std::filesystem::path directory = arguments.path;
    fmt::print("NOT confirmed: {}. Repeat the command once that is resolved.\n", error.what());
    if (arguments.step != "begin" && std::filesystem::exists(directory / kRunningDirectoryName)) {
      fmt::print(
          "`{}` needs the nodes to run the files in {}.\n", arguments.step,
          get_node_directory(arguments.step == "commit" ? directory : directory / kRunningDirectoryName, {}).string());
    }
    return ExitStatus::violation;
  }
}

CommandHandler configure_rollout(CLI::App& parser) {
  const auto arguments = std::make_shared<RolloutArguments>();
  parser.add_option("step", arguments->step)
      ->required()
      ->transform(CLI::IsMember({"begin", "commit", "abort"}, CLI::ignore_case));
  parser.add_option("path", arguments->path, "Output directory of plan")->envname("WABP_DEPLOYMENT")->default_val(".");
  parser.add_option("--key", arguments->key_file, "The operator's key file")->envname("WABP_OPERATOR_KEY")->required();
  parser.add_option("--timeout-ms", arguments->timeout_ms, "How long to wait for each confirmation")
      ->check(CLI::Range(0.0, 600'000.0))
      ->capture_default_str();
  parser.add_flag("--skip-block-check", arguments->skips_block_check,
                  "Commit without the blocks of a former area that has never run, or is gone");
  parser.footer(
      "Run `begin`, deploy the new files, and run `commit`. The exit status is 1 unless the step was confirmed.");
  return [arguments] { return run_rollout_command(*arguments); };
}

const CommandRegistration kRolloutCommand("rollout", "Move a revised plan's zones and their blocks to other areas",
                                          configure_rollout);

}  // namespace
}  // namespace wabp
