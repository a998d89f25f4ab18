#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/monitor/order_distribution.hpp"
#include "operations/monitor/rollout_directory.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/clock.hpp"
#include "protocol/orders/saved_settings.hpp"

namespace wabp {
namespace {

struct OrderOptions {
  OrderAction action = OrderAction::block;
  std::string path;
  std::string key_file;
  std::string reason;
  TargetSelection selection;
  double timeout_ms = to_milliseconds(kDefaultOrderTimeout);
};

/// Adds the masters of the areas that a pending rollout removes, for as long as they run.
MasterClients find_order_masters(const OrderOptions& options) {
  MasterClients masters = find_masters(options.path);
  const TargetSelection& selection = options.selection;
  if (!selection.area && selection.zone.empty() && selection.breaker.empty()) {
    return masters;
  }
  MasterClients removed_masters = find_running_masters(options.path);
  removed_masters.remove_if([&](const MasterClient& running) {
    const auto has_same_area = [&](const MasterClient& master) {
      return master.get_catalog().get_area().id == running.get_catalog().get_area().id;
    };
    return std::ranges::any_of(masters, has_same_area) || running.fetch_status().contains("error");
  });
  masters.splice(masters.end(), removed_masters);
  return masters;
}

enum class SaveResult : std::uint8_t { saved, saved_for_commit, not_applicable, unknown_operator, copied_directory };

/// Waits for a running `wabp rollout` first.
SaveResult save_order_in_rollout(const std::string& path, OperatorOrder order, const OperatorKey& key) {
  const RolloutDirectory directory(path);
  // It must be later than the copies that an interrupted command has signed in the meantime.
  order.issued_at = read_system_time();
  RolloutState state = directory.read_state();
  const std::vector<MovedZone> zones = directory.get_files().list_moved_zones();
  if (!state.add_operator_order(order, zones)) {
    return SaveResult::not_applicable;
  }
  // The commit signs it with another key, so no master can verify it later.
  if (!directory.get_files().lists_operator(make_operator_config(key), order)) {
    return SaveResult::unknown_operator;
  }
  if (directory.is_state_copied()) {
    return SaveResult::copied_directory;
  }
  directory.write_state(state);
  return SavedSettings(zones, state).is_applied_by_abort(order) ? SaveResult::saved : SaveResult::saved_for_commit;
}

ExitStatus report_saved_order(const OperatorOrder& order, const OrderReport& report, SaveResult result) {
  // A master that has confirmed an inhibition keeps it for the next commit.
  if (result == SaveResult::saved_for_commit && !(is_inhibiting(order.action) && report.is_confirmed)) {
    fmt::print("NOT confirmed for `abort`: the order is saved for `commit`, but in the running files its target {}.\n",
               is_inhibiting(order.action) ? "does not exist" : "has plant that stays inhibited");
    return ExitStatus::violation;
  }
  if (!report.is_confirmed && order.scope == OrderScope::area && is_reversal(order.action)) {
    fmt::print(
        "NOT confirmed by the area: give the order again. The zones that leave it no longer inherit its mode.\n");
    return ExitStatus::violation;
  }
  fmt::print("Saved for the rollout: its zones trip nothing until `commit` or `abort` has applied the order.\n");
  if (report.is_confirmed || order.scope == OrderScope::zone) {
    return ExitStatus::success;
  }
  fmt::print("NOT confirmed for the zones that do not move.\n");
  return ExitStatus::violation;
}

OrderReport send_order(const OrderOptions& options, const OperatorKey& key, OperatorOrder& order) {
  const MasterClients masters = find_order_masters(options);
  TargetSelection selection = options.selection;
  selection.deployment_directory = options.path;
  selection.allows_removed_target = is_reversal(options.action);
  const OrderTarget target = resolve_targets(masters, selection);
  order = {.action = options.action, .reason = {options.reason.begin(), options.reason.end()}};
  const MasterClients former_masters = find_running_masters(options.path);
  OrderReport report =
      distribute_order(masters, former_masters, order, target, key, from_milliseconds(options.timeout_ms));
  order.area = target.areas.empty() ? AreaId{} : *target.areas.begin();
  order.scope = target.scope;
  order.target = target.id;
  order.operator_name.assign(key.name.begin(), key.name.end());
  order.location = target.location;
  order.zone_generation = target.generation;
  fmt::print("{}", report.text);
  return report;
}

ExitStatus send_orders(const OrderOptions& options) {
  constexpr std::size_t kMaxReasonSize = decltype(OperatorOrder::reason)::static_capacity;
  if (options.reason.size() > kMaxReasonSize) {
    throw InputError(fmt::format("--reason has {} bytes: expected at most {}", options.reason.size(), kMaxReasonSize));
  }
  const OperatorKey key = read_operator_key(options.key_file);
  const bool had_begun_rollout = RolloutDirectory::has_begun_rollout(options.path);
  OperatorOrder order;
  OrderReport report = send_order(options, key, order);
  // A reversal may be confirmed by an area that has given up its target, while a rollout still has the block. An
  // area's order also follows the zones that its masters no longer run.
  if (is_setting(order.action) && !report.is_rejected &&
      (!report.is_confirmed || report.is_moved || !is_inhibiting(order.action) || order.scope == OrderScope::area) &&
      (had_begun_rollout || RolloutDirectory::has_begun_rollout(options.path))) {
    const SaveResult result = save_order_in_rollout(options.path, order, key);
    if (result == SaveResult::saved || result == SaveResult::saved_for_commit) {
      return report_saved_order(order, report, result);
    }
    if (result != SaveResult::not_applicable) {
      fmt::print("NOT confirmed: the order concerns a zone that is changing area, and {}.\n",
                 result == SaveResult::unknown_operator
                     ? fmt::format(R"(the plan does not list the key of "{}" for its areas)", key.name)
                     : fmt::format("{} is a copy of the directory in which the rollout began", options.path));
      return ExitStatus::violation;
    }
    if (!RolloutDirectory::has_begun_rollout(options.path)) {
      report = send_order(options, key, order);
    }
  }
  if (report.is_moved) {
    fmt::print(
        "NOT confirmed: moved. The order concerns a zone that is changing area. Give it with the directory in which "
        "`wabp rollout begin` has succeeded, or again after the rollout.\n");
  }
  return report.is_confirmed && !report.is_moved ? ExitStatus::success : ExitStatus::violation;
}

/// A setting on a breaker's failure covers both directions of that stage, each of which is a zone.
ExitStatus run_order_command(OrderOptions options) {
  const ExitStatus status = send_orders(options);
  if (options.selection.zone.empty() || !is_setting(options.action)) {
    return status;
  }
  options.selection.allows_removed_target = is_reversal(options.action);
  if (!resolve_targets(find_order_masters(options), options.selection).opposite_zone) {
    return status;
  }
  fmt::print("The other direction of this breaker's failure:\n");
  options.selection.selects_opposite_zone = true;
  return send_orders(options) == ExitStatus::success ? status : ExitStatus::violation;
}

void add_target_options(CLI::App& parser, OrderOptions& options) {
  const bool sets_block = options.action == OrderAction::block || options.action == OrderAction::unblock;
  CLI::App& group = *parser.add_option_group("Target")->require_option(sets_block ? 1 : 0, 1);
  // An empty value, as from an unset shell variable, must not widen the order to the whole area.
  const auto reject_empty = [](const std::string& value) {
    return std::string(value.empty() ? "the value is empty" : "");
  };
  group.add_option("--area", options.selection.area, "A whole area")->check(reject_empty);
  if (options.action != OrderAction::handover) {
    group
        .add_option("--zone", options.selection.zone,
                    "A zone's name or id; name:NAME and id:ID select only one of them")
        ->check(reject_empty);
  }
  if (sets_block || options.action == OrderAction::trip_test) {
    group
        .add_option("--breaker", options.selection.breaker,
                    "A breaker's name, or SUBSTATION/ and the name or id of its terminal or zone")
        ->check(reject_empty);
  }
}

template <OrderAction Action>
CommandHandler configure_order(CLI::App& parser) {
  const auto options = std::make_shared<OrderOptions>(OrderOptions{Action});
  if (Action == OrderAction::shadow_on) {
    const auto set_mode = [options](const std::string& mode) {
      options->action = mode == "on" ? OrderAction::shadow_on : OrderAction::shadow_off;
    };
    parser.add_option_function<std::string>("mode", set_mode)
        ->required()
        ->transform(CLI::IsMember({"on", "off"}, CLI::ignore_case));
  }
  add_deployment_option(parser, options->path);
  parser.add_option("--key", options->key_file, "The operator's key file")->envname("WABP_OPERATOR_KEY")->required();
  parser.add_option("--reason", options->reason, "Text for the audit trail");
  parser.add_option("--timeout-ms", options->timeout_ms, "How long to wait for the effect")
      ->check(CLI::Range(0.0, 600'000.0))
      ->capture_default_str();
  add_target_options(parser, *options);
  parser.footer("The exit status is 1 unless the order's effect was confirmed.");
  return [options] { return run_order_command(*options); };
}

const CommandRegistration handover("handover", "Pass an area's authority to its other master",
                                   configure_order<OrderAction::handover>);
const CommandRegistration block("block", "Keep a breaker, zone or area from tripping",
                                configure_order<OrderAction::block>);
const CommandRegistration unblock("unblock", "Remove the block of a breaker, zone or area",
                                  configure_order<OrderAction::unblock>);
const CommandRegistration shadow(
    "shadow", "Turn an area's or a zone's shadow mode on or off: it decides and logs, but never trips",
    configure_order<OrderAction::shadow_on>);
const CommandRegistration test_trip("test-trip", "Test the trip paths from both masters without opening a breaker",
                                    configure_order<OrderAction::trip_test>);

}  // namespace
}  // namespace wabp
