#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/monitor/master_discovery.hpp"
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

/// What the recovered masters of the running files report, apart from a rollout that the directory can finish.
struct UnarmedZones {
  /// The zones of the running files with Alarm::rollout_awaits_commit, and those with Alarm::rollout_awaits_files.
  std::vector<ZoneConfig> unadopted;
  std::vector<ZoneConfig> released;
  /// The areas that await the commit of zones which the directory's files do not give them.
  std::set<AreaId> areas_with_other_files;
  /// The queried areas without an answer from a recovered master.
  std::set<AreaId> silent_areas;
};

/// By a zone's id and ownership id.
using RolloutAlarms = std::map<std::pair<ZoneId, std::uint32_t>, Alarm>;

/// Returns nullopt if no recovered master of `area` answers.
std::optional<RolloutAlarms> fetch_rollout_alarms(RolloutDirectory& directory, const AreaConfig& area,
                                                  bool includes_released) {
  std::optional<RolloutAlarms> alarms;
  for (const NodeId master : area.masters) {
    OrderState state;
    try {
      state = directory.fetch_state(master);
    } catch (const std::runtime_error&) {
      continue;
    }
    if (!state.has_recovered) {
      continue;
    }
    alarms = alarms.value_or(RolloutAlarms());
    for (const ZoneOwnership& zone : state.zones) {
      if (zone.inhibition == Alarm::rollout_awaits_commit ||
          (includes_released && zone.inhibition == Alarm::rollout_awaits_files)) {
        (*alarms)[{zone.zone, zone.ownership_id}] = *zone.inhibition;
      }
    }
  }
  return alarms;
}

/// Without `queries_all_areas`, returns only unadopted zones, and queries only the areas that zones have moved into.
UnarmedZones fetch_unarmed_zones(RolloutDirectory& directory, bool queries_all_areas) {
  UnarmedZones result;
  for (const MasterConfig& config : directory.get_files().running) {
    if (!queries_all_areas &&
        std::ranges::none_of(config.zones, [](const ZoneConfig& zone) { return zone.former_areas.has_value(); })) {
      continue;
    }
    const std::optional<RolloutAlarms> answer = fetch_rollout_alarms(directory, config.area, queries_all_areas);
    if (!answer) {
      result.silent_areas.insert(config.area.id);
      continue;
    }
    RolloutAlarms alarms = *answer;
    for (const ZoneConfig& zone : config.zones) {
      if (const auto alarm = alarms.extract({zone.id, zone.ownership_id.value_or(0)})) {
        (alarm.mapped() == Alarm::rollout_awaits_commit ? result.unadopted : result.released).push_back(zone);
      }
    }
    if (queries_all_areas && !alarms.empty()) {
      result.areas_with_other_files.insert(config.area.id);
    }
  }
  return result;
}

/// Reads the orders of the areas that release 0.6.0 moved zones between.
class FormerOrders {
 public:
  FormerOrders(const RolloutDirectory& directory, const RolloutArguments& arguments)
      : masters_(directory.get_running_masters()), arguments_(arguments) {}

  /// Returns every order of the present and former areas of `zone`. Throws UnconfirmedError.
  std::vector<OperatorOrder> read_orders(const ZoneConfig& zone) {
    std::set<AreaId> areas{zone.area};
    for (const FormerArea& former : zone.former_areas.value()) {
      areas.insert(former.area);
    }
    std::vector<OperatorOrder> orders;
    for (const AreaId area : areas) {
      if (!area_orders_.contains(area)) {
        area_orders_[area] = read_area_orders(area, zone);
      }
      std::ranges::copy(area_orders_[area], std::back_inserter(orders));
    }
    return orders;
  }

 private:
  std::vector<OperatorOrder> read_area_orders(AreaId area, const ZoneConfig& zone) const {
    const std::filesystem::path retired_directory = std::filesystem::path(arguments_.path) / "retired";
    const auto has_area = [&](const MasterClient& master) { return master.get_catalog().get_area().id == area; };
    std::string cause = fmt::format("neither the plan's nodes nor {} have a log of it", retired_directory.string());
    try {
      if (const auto orders = std::ranges::any_of(masters_, has_area)
                                  ? fetch_logged_orders(masters_, area)
                                  : fetch_logged_orders(read_master_configs(retired_directory, std::nullopt), area)) {
        return *orders;
      }
    } catch (const std::runtime_error& error) {
      cause = error.what();
    }
    if (area == zone.area) {
      throw UnconfirmedError(cause);
    }
    if (!arguments_.skips_block_check) {
      throw UnconfirmedError(fmt::format(
          R"(the zone "{}" may have blocks in its former area {}, but {}. Check the zones of that area against your own )"
          "list of blocks, give those again, and pass --skip-block-check to `commit`",
          zone.name, to_underlying(area), cause));
    }
    return {};
  }

  const MasterClients& masters_;
  const RolloutArguments& arguments_;
  std::map<AreaId, std::vector<OperatorOrder>> area_orders_;
};

/// Adopts the running zones that release 0.6.0 moved, whose `adopt` all nodes have lost, or whose rollout is lost.
void adopt_running_zones(RolloutDirectory& directory, const UnarmedZones& unarmed, const RolloutArguments& arguments,
                         RolloutOptions options) {
  std::vector<MovedZone> zones;
  for (const ZoneConfig& zone : unarmed.released) {
    if (!arguments.skips_block_check) {
      throw UnconfirmedError(fmt::format(
          R"(the zone "{}" is released, but {} has no rollout that moves it. Use the directory that began the rollout, )"
          "or give the blocks since `begin` again and pass --skip-block-check to `abort`",
          zone.name, arguments.path));
    }
    zones.push_back({zone, zone});
  }
  RolloutState state;
  if (!unarmed.released.empty()) {
    state.orders = directory.read_state().orders;
  }
  FormerOrders former_orders(directory, arguments);
  for (const ZoneConfig& zone : unarmed.unadopted) {
    if (zone.ownership_id && !arguments.skips_block_check) {
      throw UnconfirmedError(fmt::format(
          R"(the zone "{}" awaits a commit, but {} has no running files for its move. Use the directory that began )"
          "the rollout, or give the zone's blocks again and pass --skip-block-check to `commit`",
          zone.name, arguments.path));
    }
    zones.push_back({zone, zone.ownership_id ? std::nullopt : std::optional(zone)});
    if (!zone.ownership_id) {
      for (const OperatorOrder& order : list_inherited_orders(zone, former_orders.read_orders(zone))) {
        state.merge_order(order);
      }
    }
  }
  const RolloutFiles files{directory.get_files().running, directory.get_files().running};
  options.skips_block_check = true;
  RolloutProcedure(directory, files, zones, state, std::move(options)).commit_rollout();
  fmt::print("Adopted {} zones that {} earlier, with their blocks.\n", zones.size(),
             unarmed.released.empty() ? "had moved" : "were released");
}

/// Arms the zones that are no part of the pending rollout, which moves `zones`, or throws UnconfirmedError.
void arm_other_zones(RolloutDirectory& directory, const std::vector<MovedZone>& zones,
                     const RolloutArguments& arguments, const RolloutOptions& options) {
  const UnarmedZones unarmed = fetch_unarmed_zones(directory, zones.empty() && arguments.step != "begin");
  if (!unarmed.areas_with_other_files.empty()) {
    throw UnconfirmedError(fmt::format(
        "zones of area {} await a rollout, and a master has other files for them than {}. Deploy these files, or use "
        "the directory that began the rollout",
        to_underlying(*unarmed.areas_with_other_files.begin()), arguments.path));
  }
  if (!unarmed.unadopted.empty() || !unarmed.released.empty()) {
    adopt_running_zones(directory, unarmed, arguments, options);
  }
  for (const AreaId area : unarmed.silent_areas) {
    // A release would hide that such a zone's inherited orders have yet to be signed.
    const auto may_lack_migration = [&](const MovedZone& zone) {
      return zone.running && zone.running->area == area && zone.running->former_areas && !zone.running->ownership_id;
    };
    if (zones.empty() || (!arguments.skips_block_check && std::ranges::any_of(zones, may_lack_migration))) {
      throw UnconfirmedError(
          fmt::format("no master of area {} answers and has recovered its orders", to_underlying(area)));
    }
  }
}

void run_rollout_step(const RolloutArguments& arguments) {
  RolloutDirectory directory(arguments.path);
  RolloutOptions options{read_operator_key(arguments.key_file), from_milliseconds(arguments.timeout_ms)};
  options.fetch_zone_generation = std::bind_front(&RolloutDirectory::fetch_zone_generation, &directory);
  const RolloutState state = directory.read_state();
  if (directory.has_pending_rollout() &&
      (arguments.step == "abort" || directory.get_files().list_moved_zones().empty())) {
    directory.recover_planned_files();
  }
  const std::vector<MovedZone> zones = directory.get_files().list_moved_zones();
  if (state.phase == RolloutPhase::planned || zones.empty()) {
    arm_other_zones(directory, zones, arguments, options);
  }
  if (!directory.has_pending_rollout()) {
    fmt::print("No zone awaits a move to another area.\n");
    return;
  }
  options.skips_block_check = arguments.skips_block_check;
  options.is_state_copied = directory.is_state_copied();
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
  if (arguments.skips_block_check && arguments.step == "begin") {
    throw InputError("--skip-block-check is an option of `commit` and `abort`, not of `begin`");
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
                  "Arm the zones without the blocks of a former area that has never run or is gone, or of another copy "
                  "of the directory");
  parser.footer(
      "Run `begin`, deploy the new files, and run `commit`. The exit status is 1 unless the step was confirmed.");
  return [arguments] { return run_rollout_command(*arguments); };
}

const CommandRegistration kRolloutCommand("rollout", "Move a revised plan's zones and their blocks to other areas",
                                          configure_rollout);

}  // namespace
}  // namespace wabp
