#include "testbed/zone_moves/zone_move_run.hpp"

#include <fmt/core.h>

#include "planning/planner/revision/zone_ownership.hpp"
#include "protocol/orders/rollout_procedure.hpp"
#include "testbed/simulation/simulated_operator.hpp"
#include "testbed/zone_moves/move_revisions.hpp"
#include "testbed/zone_moves/zone_move_check.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kZoneMoveStream = 0x6D6F'7601;
constexpr Duration kArmingLimit = 2s;
constexpr int kMaxAttemptCount = 20;

using RolloutStep = void (RolloutProcedure::*)();

/// Ends a command as SIGKILL does.
class CommandCrash : public std::exception {};

/// After which step an attempt turns to `abort`.
enum class AbortPoint : std::uint8_t { crashed_begin, begin, partial_deployment, deployment, crashed_commit, never };

class ZoneMoveRun final : private OrderPort {
 public:
  ZoneMoveRun(const Scenario& scenario, const Plan& plan)
      : plan_(plan),
        random_(scenario.seed, kZoneMoveStream),
        revisions_(draw_move_revisions(plan, random_)),
        deployment_(scenario, plan) {}

  ZoneMoveResult run_rollouts() {
    deployment_.wait_for(1s);
    start_time_ = read_time();
    deployment_.start_faults();
    for (std::size_t index = 1; index < revisions_.size() && result_.failures.empty(); ++index) {
      files_ = {make_area_masters(revisions_[index - 1]), make_area_masters(revisions_[index])};
      directory_.moved_zones = files_.list_moved_zones();
      if (index == 1) {
        add_operators();
      }
      while (result_.failures.empty() && !run_attempt(revisions_[index - 1], revisions_[index])) {
      }
    }
    std::ranges::for_each(operators_, &RacingOperator::stop);
    deployment_.wait_for(1s);
    check_blocks();
    for (const RacingOperator& racer : operators_) {
      result_.order_count += racer.get_order_count();
      result_.confirmed_order_count += racer.get_confirmed_count();
    }
    return result_;
  }

 private:
  void add_operators() {
    const std::vector<MovedZone>& zones = directory_.moved_zones;
    std::set<std::pair<OrderScope, std::uint32_t>> targets;
    for (int count = 0; count < 3; ++count) {
      // The faults are on lines.
      const auto line_count = std::ranges::count(zones, ZoneKind::line, [](auto& zone) { return zone.planned.kind; });
      std::vector<const ZoneConfig*> candidates;
      for (const MovedZone& zone : zones) {
        if (zone.planned.kind == ZoneKind::line || line_count == 0) {
          candidates.push_back(&zone.planned);
        }
      }
      const ZoneConfig& zone = *candidates.at(random_.draw_index(candidates.size()));
      const TerminalId breaker = zone.breakers[random_.draw_index(zone.breakers.size())].terminal;
      targets.insert(random_.draw_bernoulli(0.5) ? std::pair(OrderScope::zone, to_underlying(zone.id))
                                                 : std::pair(OrderScope::breaker, to_underlying(breaker)));
    }
    for (const auto& [scope, target] : targets) {
      operators_.emplace_back(OperatorOrder{.scope = scope, .target = target}, plan_, deployment_, directory_, random_);
    }
    if (random_.draw_bernoulli(0.3)) {
      const OperatorOrder order{zones.front().get_former_area(),
                                random_.draw_bernoulli(0.5) ? OrderAction::block : OrderAction::shadow_on};
      operators_.emplace_back(order, plan_, deployment_, directory_, random_);
    }
    deployment_.on_step = [this] {
      std::ranges::for_each(operators_, &RacingOperator::on_step);
      inject_failures();
    };
    deployment_.on_trip = [this](ZoneId zone, TerminalId breaker, Timestamp time) {
      result_.counts.moved_trip_count += check_.is_moved(zone) ? 1 : 0;
      if (const std::optional<std::string> problem = check_.find_trip_problem(zone, breaker, time)) {
        add_failure(*problem);
      }
    };
  }

  /// Keeps at most one node down, so that the lost disks stay short of a quorum.
  void inject_failures() {
    if (read_time() < next_failure_at_) {
      return;
    }
    if (killed_node_) {
      const DiskMode disk = std::array{DiskMode::keep, DiskMode::power_loss, DiskMode::empty}[random_.draw_index(3)];
      result_.counts.lost_disk_count += disk == DiskMode::empty ? 1 : 0;
      deployment_.restart_node(*std::exchange(killed_node_, std::nullopt), disk);
      next_failure_at_ = read_time() + from_milliseconds(random_.draw_uniform(300, 900));
    } else if (are_failures_enabled_) {
      const AreaConfig& area = plan_.areas[random_.draw_index(plan_.areas.size())];
      const ZoneConfig& zone = directory_.moved_zones[random_.draw_index(directory_.moved_zones.size())].planned;
      killed_node_ =
          std::array{area.masters[random_.draw_index(2)], area.substations[random_.draw_index(area.substations.size())],
                     zone.breakers[random_.draw_index(zone.breakers.size())].substation}[random_.draw_index(3)];
      deployment_.kill_node(*killed_node_);
      ++result_.counts.node_kill_count;
      next_failure_at_ = read_time() + from_milliseconds(random_.draw_uniform(10, 300));
    }
  }

  /// Returns whether the command succeeded.
  bool run_command(RolloutStep step, bool may_crash) {
    std::ranges::for_each(operators_, &RacingOperator::expedite_order);
    deployment_.wait_for(from_milliseconds(random_.draw_uniform(0, 100)));
    crash_countdown_ = may_crash ? static_cast<int>(random_.draw_index(16)) : -1;
    command_started_at_ = read_time();
    directory_.is_locked = true;
    const RolloutOptions options{SimulatedOperator::get_key(), 1s, false, [this](const RolloutState& state) {
                                   count_crash_point();
                                   directory_.state = state;
                                   count_crash_point();
                                 }};
    bool has_succeeded = false;
    try {
      RolloutProcedure procedure(*this, files_, directory_.moved_zones, directory_.state.value_or(RolloutState()),
                                 options);
      (procedure.*step)();
      count_crash_point();
      has_succeeded = true;
    } catch (const CommandCrash&) {
      ++result_.counts.crash_count;
    } catch (const UnconfirmedError& error) {
      last_error_ = error.what();
    }
    if (has_succeeded && step != &RolloutProcedure::begin_rollout) {
      directory_.state.reset();
    }
    directory_.is_locked = false;
    return has_succeeded;
  }

  bool repeat_command(RolloutStep step, std::string_view name) {
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (run_command(step, random_.draw_bernoulli(0.3))) {
        return true;
      }
    }
    add_failure(fmt::format("`{}` failed {} times: {}", name, kMaxAttemptCount, last_error_));
    return false;
  }

  /// Follows no order, which may leave unmoved zones unprotected for a moment but must lose no block.
  void deploy_files(const Plan& revision, double share) {
    std::vector<NodeId> nodes = deployment_.list_outdated_nodes(revision);
    std::ranges::shuffle(nodes, random_.get_engine());
    for (const NodeId node :
         std::span(nodes).first(static_cast<std::size_t>(share * static_cast<double>(nodes.size())))) {
      deployment_.deploy_node(revision, node);
      deployment_.wait_for(get_node(plan_, node).is_master ? 200ms : 30ms);
    }
  }

  /// Returns false if the attempt was aborted.
  bool run_attempt(const Plan& running, const Plan& planned) {
    const auto point = random_.draw_bernoulli(0.5) ? AbortPoint::never : static_cast<AbortPoint>(random_.draw_index(5));
    are_failures_enabled_ = true;
    if (point == AbortPoint::crashed_begin) {
      run_command(&RolloutProcedure::begin_rollout, true);
    } else if (!repeat_command(&RolloutProcedure::begin_rollout, "begin")) {
      return false;
    }
    if (point == AbortPoint::begin) {
      check_pending_state(files_.running, Alarm::rollout_awaits_files);
    } else if (point == AbortPoint::partial_deployment) {
      deploy_files(planned, random_.draw_uniform());
    } else if (point != AbortPoint::crashed_begin) {
      deploy_files(planned, 1);
      check_pending_state(files_.planned, Alarm::rollout_awaits_commit);
    }
    if (point == AbortPoint::never
            ? repeat_command(&RolloutProcedure::commit_rollout, "commit")
            : point == AbortPoint::crashed_commit && run_command(&RolloutProcedure::commit_rollout, true)) {
      ++result_.counts.commit_count;
      check_arming(files_.planned);
      return true;
    }
    // The first `abort` revokes what a commit has adopted, while the new area still runs.
    for (int attempt = 0;
         attempt < kMaxAttemptCount && directory_.state && directory_.state->phase == RolloutPhase::adopting;
         ++attempt) {
      run_command(&RolloutProcedure::abort_rollout, random_.draw_bernoulli(0.3));
    }
    deploy_files(running, 1);
    if (repeat_command(&RolloutProcedure::abort_rollout, "abort")) {
      ++result_.counts.abort_count;
      check_arming(files_.running);
    }
    return false;
  }

  /// Waits without new failures until find_status_problem() has no result, or `deadline` has passed.
  void wait_for_status(const std::vector<MasterConfig>& areas, std::optional<Alarm> pending_alarm, Timestamp deadline) {
    are_failures_enabled_ = false;
    while (const std::optional<std::string> problem = check_.find_status_problem(areas, pending_alarm)) {
      if (read_time() >= deadline) {
        add_failure(fmt::format("{}: {}", pending_alarm ? "during a rollout" : "after a rollout", *problem));
        break;
      }
      deployment_.wait_for(VirtualEquipment::kAdvanceInterval);
    }
  }

  void check_pending_state(const std::vector<MasterConfig>& areas, Alarm alarm) {
    wait_for_status(areas, alarm, read_time() + kArmingLimit);
    are_failures_enabled_ = true;
  }

  void check_arming(const std::vector<MasterConfig>& areas) {
    wait_for_status(areas, std::nullopt, command_started_at_ + kArmingLimit);
    const Duration arming_time = read_time() - command_started_at_;
    result_.counts.max_arming_time_ms = std::max(result_.counts.max_arming_time_ms, to_milliseconds(arming_time));
    if (arming_time > kArmingLimit && result_.failures.empty()) {
      add_failure(fmt::format("the zones were armed {} ms after the command's start", to_milliseconds(arming_time)));
    }
    deployment_.wait_for(500ms);
    check_blocks();
  }

  void check_blocks() {
    if (const std::optional<std::string> problem = check_.find_block_problem()) {
      add_failure(*problem);
    }
  }

  void add_failure(const std::string& text) {
    result_.failures.push_back(fmt::format("{}, at {} ms", text, to_milliseconds(read_time() - start_time_)));
  }

  void count_crash_point() {
    if (crash_countdown_ >= 0 && crash_countdown_-- == 0) {
      throw CommandCrash();
    }
  }

  OrderState fetch_state(NodeId master) override { return deployment_.fetch_state(master); }
  void post_orders(NodeId master, std::span<const SignedOrder> orders) override {
    count_crash_point();
    deployment_.post_orders(master, orders);
  }
  std::string get_node_name(NodeId node) const override { return deployment_.get_node_name(node); }
  Timestamp read_time() override { return deployment_.read_time(); }
  void wait_for(Duration duration) override {
    count_crash_point();
    deployment_.wait_for(duration);
  }

  const Plan& plan_;
  Random random_;
  std::vector<Plan> revisions_;
  ChangingDeployment deployment_;
  RolloutFiles files_;
  SimulatedDirectory directory_;
  std::list<RacingOperator> operators_;
  ZoneMoveCheck check_{plan_, deployment_, directory_, operators_};
  Timestamp start_time_;
  Timestamp command_started_at_;
  /// The number of crash points that the command still passes, or -1.
  int crash_countdown_ = -1;
  std::string last_error_;
  bool are_failures_enabled_ = false;
  Timestamp next_failure_at_;
  std::optional<NodeId> killed_node_;
  ZoneMoveResult result_;
};

}  // namespace

ZoneMoveResult simulate_zone_moves(const Scenario& scenario, Plan plan) {
  for (AreaConfig& area : plan.areas) {
    area.operators = {make_operator_config(SimulatedOperator::get_key())};
  }
  return ZoneMoveRun(scenario, plan).run_rollouts();
}

}  // namespace wabp
