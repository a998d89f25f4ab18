#include "testbed/scenario/event_reader.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <map>
#include <set>

#include "common/core/errors.hpp"
#include "testbed/scenario/bounded_keys.hpp"

namespace wabp {
namespace {

using Action = decltype(ScenarioEvent::action);
using FaultNames = std::set<std::string, std::less<>>;

constexpr KeyBounds kCountBounds{1, kMaxOccurrenceCount};
constexpr KeyBounds kResistanceBounds{0, 1e12};
constexpr KeyBounds kZipfBounds{0, 100};
constexpr KeyBounds kClockOffsetBounds{-kTimeBounds.maximum, kTimeBounds.maximum};
constexpr KeyBounds kDriftBounds{-100'000, 100'000};
constexpr KeyBounds kFloodRateBounds{1, 1'000'000};
constexpr KeyBounds kSentCountBounds{0, 100};

/// In the order of GridAction's alternatives.
constexpr std::array<std::string_view, std::variant_size_v<GridAction>> kGridActionNames{
    "fault", "storm", "power_swing", "overload", "instrument_failure", "open_end", "switch", "dc_loss"};
constexpr std::array kNodeActions{InjectedAction::kill,       InjectedAction::restart,     InjectedAction::pause,
                                  InjectedAction::clock_step, InjectedAction::clock_drift, InjectedAction::disk_stall,
                                  InjectedAction::disk_full,  InjectedAction::flood,       InjectedAction::cut,
                                  InjectedAction::impair,     InjectedAction::cut_link,    InjectedAction::cut_network};

constexpr std::array kOrderActions{OrderAction::block, OrderAction::unblock, OrderAction::shadow_on,
                                   OrderAction::shadow_off};

FailureScope read_default_scope() {
  const char* text = std::getenv("WABP_FAILURE_SCOPE");
  const std::optional<FailureScope> scope = parse_enum<FailureScope>(text != nullptr ? text : "process");
  if (!scope) {
    throw InputError(fmt::format(R"(WABP_FAILURE_SCOPE is "{}"; expected process or host)", text));
  }
  return *scope;
}

/// Reads one [[event]] table.
class EventReader {
 public:
  EventReader(const toml::table& table, const FaultNames& fault_names)
      : table_(table), reader_(table), fault_names_(fault_names) {}

  ScenarioEvent read_event() {
    const toml::source_region& source = table_.source();
    ScenarioEvent event{.location = fmt::format("{}:{}", source.path ? *source.path : "", source.begin.line)};
    read_required_bounded(reader_, "at_ms", event.at, kTimeBounds);
    reader_.read_optional("area", event.area);
    const bool has_repeat = read_bounded(reader_, "repeat", event.repeat_count, kCountBounds);
    const bool has_interval = read_bounded(reader_, "every_ms", event.repeat_interval, kTimeBounds);
    require_key(event.repeat_count == 1 || has_interval, "repeat", "every_ms");
    require_key(!has_interval || has_repeat, "every_ms", "repeat");
    event.action = read_action();
    reader_.reject_unknown_keys();
    return event;
  }

 private:
  void require_key(bool is_satisfied, std::string_view key, std::string_view required_key) const {
    if (!is_satisfied) {
      reader_.throw_error(key, fmt::format("this key requires {}", required_key));
    }
  }

  Action read_action() {
    std::vector<std::string_view> names(kGridActionNames.begin(), kGridActionNames.end());
    std::transform(kNodeActions.begin(), kNodeActions.end(), std::back_inserter(names), get_name<InjectedAction>);
    const std::size_t first_order_index = names.size();
    std::ranges::transform(kOrderActions, std::back_inserter(names), get_name<OrderAction>);
    names.emplace_back("restore_nodes");
    std::string name;
    reader_.read_required("action", name);
    const std::size_t index = TomlValue{*reader_.find_node("action"), "action"}.get_name_index(names);
    if (index < kGridActionNames.size()) {
      return boost::mp11::mp_with_index<kGridActionNames.size()>(index, [this](auto alternative_index) {
        std::variant_alternative_t<alternative_index, GridAction> action;
        this->read_keys(action);
        return GridAction{action};
      });
    }
    if (index + 1 == names.size()) {
      return RestoreNodesAction{};
    }
    if (index >= first_order_index) {
      return read_order(kOrderActions[index - first_order_index]);
    }
    return read_node_action(kNodeActions[index - kGridActionNames.size()]);
  }

  void read_keys(FaultAction& action) {
    reader_.read_optional("element", action.element);
    reader_.read_optional("type", action.type);
    read_bounded(reader_, "position", action.position, {0, 1});
    read_bounded(reader_, "resistance_ohm", action.resistance_ohm, kResistanceBounds);
    reader_.read_optional("name", action.name);
    reader_.read_optional("stuck_breaker", action.stuck_breaker);
    reader_.read_optional("ct_saturation", action.ct_saturation);
    read_bounded(reader_, "min_time_to_saturate_ms", action.min_time_to_saturate_ms, {0, 100});
    read_bounded(reader_, "local_clear_ms", action.local_clear, kDelayBounds);
    read_bounded(reader_, "reclose_after_ms", action.reclose_after, kDelayBounds);
    reader_.read_optional("permanent", action.permanent);
    if (reader_.read_optional("single_pole", action.single_pole) && action.single_pole) {
      require_key(action.local_clear.has_value(), "single_pole", "local_clear_ms");
      require_key(action.reclose_after >= 50ms, "single_pole", "reclose_after_ms of at least 50");
    }
    if (reader_.read_optional("fails_at_reclose", action.fails_at_reclose) && action.fails_at_reclose) {
      require_key(action.local_clear && action.permanent, "fails_at_reclose", "local_clear_ms and permanent");
    }
    if (reader_.read_optional("obeys_lockout", action.obeys_lockout) && action.obeys_lockout) {
      require_key(action.reclose_after.has_value(), "obeys_lockout", "reclose_after_ms");
    }
    reader_.read_optional("evolve_to", action.evolve_to);
    if (read_bounded(reader_, "evolve_after_ms", action.evolve_after, kDelayBounds)) {
      require_key(action.evolve_to.has_value(), "evolve_after_ms", "evolve_to");
    }
    if (reader_.read_optional("relative_to", action.relative_to)) {
      check_fault_name("relative_to", action.relative_to);
    }
    read_plant_name("stuck_breaker_name", action.stuck_breaker_name);
    if (read_plant_name("element_name", action.element_name) && !action.relative_to.empty()) {
      reader_.throw_error("element_name", "this key excludes relative_to");
    }
    if (read_plant_name("end_fault_breaker_name", action.end_fault_breaker_name) &&
        (action.stuck_breaker || !action.stuck_breaker_name.empty() || action.reclose_after)) {
      reader_.throw_error("end_fault_breaker_name", "this key excludes a stuck breaker and reclose_after_ms");
    }
    if (reader_.read_optional("relation", action.relation)) {
      require_key(!action.relative_to.empty(), "relation", "relative_to");
    }
  }

  bool read_plant_name(std::string_view key, std::string& name) {
    if (reader_.read_optional(key, name) && name.empty()) {
      reader_.throw_error(key, "expected a name");
    }
    return !name.empty();
  }

  void read_keys(StormAction& action) {
    read_bounded(reader_, "count", action.count, kCountBounds);
    read_duration(action);
    read_bounded(reader_, "zipf_exponent", action.zipf_exponent, kZipfBounds);
    read_bounded(reader_, "local_clear_ms", action.local_clear, kDelayBounds);
    if (read_bounded(reader_, "local_failure_percent", action.local_failure_percent, {0, 100})) {
      require_key(action.local_clear.has_value(), "local_failure_percent", "local_clear_ms");
    }
  }

  void read_keys(PowerSwingAction& action) { read_duration(action); }
  void read_keys(OverloadAction& action) { read_duration(action); }

  void read_keys(InstrumentFailureAction& action) {
    action.target = read_terminal_target();
    reader_.read_optional("kind", action.kind);
    read_duration(action);
  }

  void read_keys(OpenEndAction& action) {
    action.target = read_terminal_target();
    read_duration(action);
  }

  void read_keys(SwitchAction& action) {
    reader_.read_required("name", action.name);
    reader_.read_required("state", action.state);
    read_bounded(reader_, "position_delay_ms", action.position_delay, kTimeBounds);
  }

  void read_keys(DcLossAction& action) {
    reader_.read_required("target", action.target);
    action.target = read_terminal_target();
    read_duration(action);
  }

  template <class AnyAction>
  void read_duration(AnyAction& action) {
    read_bounded(reader_, "duration_ms", action.duration, kTimeBounds);
  }

  std::string read_terminal_target() {
    const NodeSelector selector = read_selector("target");
    if (selector.kind == NodeSelector::Kind::terminal) {
      return "terminal:" + selector.name;
    }
    if (selector.kind != NodeSelector::Kind::node && table_.contains("target")) {
      reader_.throw_error("target", "expected terminal:NAME, or the name of a terminal or of a substation");
    }
    return selector.name;
  }

  OrderEvent read_order(OrderAction action) {
    using Kind = NodeSelector::Kind;
    OrderEvent order{.action = action};
    const bool sets_block = action == OrderAction::block || action == OrderAction::unblock;
    order.scope = sets_block || table_.contains("target") ? BlockScope::zone : BlockScope::area;
    if (reader_.read_optional("scope", order.scope) && !sets_block && order.scope == BlockScope::breaker) {
      reader_.throw_error("scope", "a breaker has no shadow mode; expected zone, bus, breaker_failure or area");
    }
    if (order.scope != BlockScope::area && table_.contains("target")) {
      order.target = read_selector("target");
      order.is_for_all_blocks = order.target.kind == Kind::all && action == OrderAction::unblock;
      if (!order.is_for_all_blocks && order.target.kind != Kind::terminal && order.target.kind != Kind::node) {
        reader_.throw_error("target",
                            "expected terminal:NAME, the name of a zone or of a terminal, or in an unblock all");
      }
    }
    if (table_.contains("masters")) {
      order.masters = read_selector("masters");
      if (const Kind kind = order.masters.kind;
          kind != Kind::masters && kind != Kind::holder && kind != Kind::standby) {
        reader_.throw_error("masters", "expected masters, holder or standby");
      }
    }
    if (is_inhibiting(action)) {
      read_duration(order);
    }
    return order;
  }

  NodeAction read_node_action(InjectedAction kind) {
    NodeAction action{.kind = kind};
    if (kind == InjectedAction::cut_network) {
      read_required_bounded(reader_, "network", action.network, {0, kMaxNetworkCount - 1});
    } else if (action.target = read_selector("target"); action.target.kind == NodeSelector::Kind::all) {
      reader_.throw_error("target", "expected a node's name or a selector such as holder");
    }
    if (kind != InjectedAction::kill && kind != InjectedAction::restart) {
      read_duration(action);
    }
    if (kind != InjectedAction::restart) {
      read_start_condition(action);
    }
    if (kind == InjectedAction::kill || kind == InjectedAction::restart || kind == InjectedAction::pause) {
      action.scope = read_default_scope();
      reader_.read_optional("scope", action.scope);
    }
    read_node_action_parameters(action);
    return action;
  }

  void read_start_condition(NodeAction& action) {
    reader_.read_optional("on", action.start_condition);
    if (read_bounded(reader_, "timeout_ms", action.start_timeout, kTimeBounds)) {
      require_key(action.start_condition != StartCondition::time, "timeout_ms", "on");
    }
    if (const auto range = read_delay_range(reader_, "after_ms")) {
      require_key(action.start_condition == StartCondition::fault, "after_ms", "on = \"fault\"");
      action.delay_after_fault = *range;
    }
    if (read_bounded(reader_, "sent_count", action.sent_count, kSentCountBounds)) {
      require_key(action.start_condition == StartCondition::decision, "sent_count", "on = \"decision\"");
    }
  }

  void read_node_action_parameters(NodeAction& action) {
    switch (action.kind) {
      case InjectedAction::restart:
        reader_.read_optional("disk", action.disk);
        break;
      case InjectedAction::clock_step:
        read_required_bounded(reader_, "offset_ms", action.clock_offset, kClockOffsetBounds);
        break;
      case InjectedAction::clock_drift:
        read_required_bounded(reader_, "drift_ppm", action.drift_ppm, kDriftBounds);
        break;
      case InjectedAction::flood:
        read_bounded(reader_, "datagrams_per_second", action.datagrams_per_second, kFloodRateBounds);
        break;
      case InjectedAction::impair:
        read_bounded(reader_, "extra_delay_ms", action.extra_delay, kDelayBounds);
        read_bounded(reader_, "loss_percent", action.loss_percent, kPercentBounds);
        [[fallthrough]];
      case InjectedAction::cut:
        action.peer = read_selector("peer");
        reader_.read_optional("one_way", action.is_one_way);
        break;
      default:
        break;
    }
  }

  NodeSelector read_selector(std::string_view key) {
    using Kind = NodeSelector::Kind;
    static const std::map<std::string, Kind> kinds_by_prefix{{"all", Kind::all},
                                                             {"holder", Kind::holder},
                                                             {"standby", Kind::standby},
                                                             {"masters", Kind::masters},
                                                             {"killed", Kind::killed},
                                                             {"substations", Kind::substations},
                                                             {"random_substations:", Kind::random_substations},
                                                             {"witnesses:", Kind::witnesses},
                                                             {"terminal:", Kind::terminal}};
    std::string text = "all";
    reader_.read_optional(key, text);
    const std::size_t prefix_size = std::min(text.find(':'), text.size() - 1) + 1;
    const auto entry = kinds_by_prefix.find(boost::algorithm::to_lower_copy(text.substr(0, prefix_size)));
    if (entry == kinds_by_prefix.end()) {
      return {.kind = Kind::node, .name = text};
    }
    NodeSelector selector{.kind = entry->second};
    const std::string argument = boost::algorithm::trim_copy(text.substr(prefix_size));
    if (selector.kind == Kind::terminal) {
      check_fault_name(key, argument);
      selector.name = argument;
    } else if (entry->first.ends_with(':')) {
      selector.count = parse_node_count(key, argument);
    }
    return selector;
  }

  std::size_t parse_node_count(std::string_view key, std::string_view text) const {
    std::size_t count = 0;
    if (std::from_chars(text.begin(), text.end(), count).ptr != text.end() || count == 0) {
      reader_.throw_error(key, "expected a positive integer after the colon");
    }
    return count;
  }

  void check_fault_name(std::string_view key, std::string_view name) const {
    if (!fault_names_.contains(name)) {
      reader_.throw_error(key, fmt::format("no fault has the name \"{}\"", name));
    }
  }

  const toml::table& table_;
  TomlTableReader reader_;
  const FaultNames& fault_names_;
};

FaultNames collect_fault_names(const toml::array& tables) {
  FaultNames names;
  for (const toml::node& table : tables) {
    const toml::node_view keys(table);
    if (const auto name = keys["name"].value<std::string>(); name && !name->empty() && !keys["state"]) {
      names.insert(*name);
    }
  }
  return names;
}

std::size_t count_occurrences(const ScenarioEvent& event) {
  const auto* storm = std::get_if<StormAction>(std::get_if<GridAction>(&event.action));
  return event.repeat_count * (storm != nullptr ? storm->count : 1);
}

}  // namespace

std::vector<ScenarioEvent> read_events(const TomlValue& source) {
  if (!source.node.is_array()) {
    source.throw_error("expected [[event]] tables, with double brackets");
  }
  const toml::array& tables = source.get_array(0, kMaxOccurrenceCount);
  const FaultNames fault_names = collect_fault_names(tables);
  std::vector<ScenarioEvent> events;
  std::size_t occurrence_count = 0;
  for (const toml::node& node : tables) {
    const TomlValue table{node, source.key};
    events.push_back(EventReader(table.get_table(), fault_names).read_event());
    occurrence_count += count_occurrences(events.back());
    if (occurrence_count > kMaxOccurrenceCount) {
      table.throw_error(
          fmt::format("the events up to here occur {} times; the limit is {}", occurrence_count, kMaxOccurrenceCount));
    }
  }
  return events;
}

}  // namespace wabp
