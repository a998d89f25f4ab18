#include "testbed/launcher/node_process.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <algorithm>
#include <csignal>
#include <fstream>

#include "common/core/invariant.hpp"
#include "planning/planner/deployment.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

bool has_node_action(const Scenario& scenario) {
  return std::ranges::any_of(
      scenario.events, [](const ScenarioEvent& event) { return std::holds_alternative<NodeAction>(event.action); });
}

bool uses_power_loss(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const ScenarioEvent& event) {
    const auto* action = std::get_if<NodeAction>(&event.action);
    return action != nullptr && action->disk == DiskMode::power_loss;
  });
}

std::string read_last_line(const std::filesystem::path& file) {
  std::ifstream stream(file);
  std::string last_line;
  for (std::string line; std::getline(stream, line);) {
    last_line = line;
  }
  return last_line;
}

}  // namespace

NodeProcess::NodeProcess(const RunSetup& setup, NodeId node, const SharedArray<InjectionPage>& pages,
                         std::size_t page_index, RunRecord& record)
    : node_(get_node(setup.plan, node)),
      page_(pages[page_index]),
      record_(record),
      disk_(node, get_node_directory(setup.output_directory, node_)),
      journals_writes_(uses_power_loss(setup.scenario)),
      is_busy_polling_(setup.is_busy_polling(node)),
      next_damage_seed_(setup.scenario.seed) {
  invocation_ = {.arguments = {node_.is_master ? setup.programs.master : setup.programs.substation, "--config",
                               get_node_config_path(setup.output_directory, node_)},
                 .output_file = get_node_directory(setup.output_directory, node_) / "output.log"};
  // The checker reports the daemon's exit.
  invocation_.environment = {fmt::format("{}=fail", kInvariantResponseVariable)};
  if (!has_node_action(setup.scenario)) {
    return;
  }
  std::ranges::move(make_preload_environment(setup.programs.injection_library),
                    std::back_inserter(invocation_.environment));
  invocation_.environment.push_back(fmt::format("{}={}", kPageDescriptorVariable, pages.get_descriptor()));
  invocation_.environment.push_back(fmt::format("{}={}", kPageIndexVariable, page_index));
  invocation_.inherited_descriptor = pages.get_descriptor();
  if (journals_writes_) {
    invocation_.environment.push_back(
        fmt::format("{}={}", kUndoDirectoryVariable, disk_.get_undo_directory().string()));
  }
}

void NodeProcess::start_daemon() {
  if (journals_writes_) {
    std::filesystem::create_directories(disk_.get_undo_directory());
  }
  page_.is_send_paused = false;
  page_.watchdog_id = 0;
  process_ = ChildProcess::spawn_program(invocation_);
  if (is_busy_polling_) {
    ::setpriority(PRIO_PROCESS, process_->get_id(), PRIO_MIN);
  }
  if (is_paused_) {
    process_->send_signal(SIGSTOP);
  }
}

void NodeProcess::kill_daemon(FailureScope scope) {
  if (process_) {
    if (scope == FailureScope::host) {
      page_.signal_watchdog(SIGKILL);
    }
    process_->send_signal(SIGKILL);
    killed_process_ = std::exchange(process_, std::nullopt);
  }
  is_paused_ = false;
  finish_disk_preparation();
}

void NodeProcess::begin_restart(DiskMode disk) {
  kill_daemon();
  pending_restart_ = std::async(std::launch::async, [this, disk, seed = next_damage_seed_++, at = read_system_time()] {
    killed_process_.reset();
    return ArchivedLog{at, disk_.prepare_restart(disk, seed)};
  });
}

void NodeProcess::archive_log() {
  record_.archived_logs.push_back({read_system_time(), disk_.prepare_restart(DiskMode::keep, 0)});
}

void NodeProcess::poll_restart() {
  if (pending_restart_.valid() && pending_restart_.wait_for(0s) == std::future_status::ready) {
    finish_disk_preparation();
    start_daemon();
  }
}

void NodeProcess::finish_disk_preparation() {
  if (pending_restart_.valid()) {
    record_.archived_logs.push_back(pending_restart_.get());
  }
}

void NodeProcess::set_condition(NodeCondition condition, bool is_active) {
  if (condition == NodeCondition::paused) {
    is_paused_ = is_active;
    page_.is_send_paused = is_active;
    if (process_) {
      process_->send_signal(is_active ? SIGSTOP : SIGCONT);
    }
  } else if (condition == NodeCondition::watchdog_paused) {
    if (process_) {
      page_.signal_watchdog(is_active ? SIGSTOP : SIGCONT);
    }
  } else {
    (condition == NodeCondition::disk_stalled ? page_.is_disk_stalled : page_.is_disk_full) = is_active;
  }
}

void NodeProcess::arm_trigger(const DecisionTrigger& trigger) {
  triggers_.push_back(trigger);
  if (triggers_.size() == 1) {
    publish_first_trigger();
  }
}

void NodeProcess::publish_first_trigger() {
  TriggerSlot& slot = page_.trigger;
  if (!triggers_.empty()) {
    slot.master = node_.id;
    slot.earliest_window_start = triggers_.front().earliest_window_start;
    slot.latest_window_start = triggers_.front().latest_window_start;
    slot.sent_count = triggers_.front().sent_count;
    slot.effect = triggers_.front().effect;
    slot.scope = triggers_.front().scope;
    slot.requires_authority = triggers_.front().requires_authority;
  }
  slot.state = triggers_.empty() ? TriggerSlot::State::idle : TriggerSlot::State::armed;
}

std::optional<FiredTrigger> NodeProcess::poll_trigger() {
  const TriggerSlot& slot = page_.trigger;
  const TriggerSlot::State state = slot.state;
  const bool has_fired = state == TriggerSlot::State::fired;
  if (!has_fired && state != TriggerSlot::State::not_holder) {
    return std::nullopt;
  }
  FiredTrigger fired{
      .firing = {triggers_.front().id, slot.fired_at, has_fired ? TriggerOutcome::fired : TriggerOutcome::not_holder}};
  if (has_fired && slot.effect == TriggerEffect::kill) {
    fired.unsent_datagram = {
        node_.id, slot.fired_at, {slot.datagram.begin(), slot.datagram.begin() + slot.datagram_size}};
    kill_daemon();
  }
  triggers_.pop_front();
  publish_first_trigger();
  return fired;
}

std::string NodeProcess::describe_exit(int wait_status) const {
  return fmt::format("{} {}; the last line of {} is: {}", node_.name, describe_wait_status(wait_status),
                     invocation_.output_file.string(), read_last_line(invocation_.output_file));
}

void NodeProcess::check_for_exit() {
  const std::optional<int> wait_status = process_ ? process_->poll_exit() : std::nullopt;
  if (wait_status && page_.trigger.state != TriggerSlot::State::fired) {
    record_.unexpected_exits.push_back(describe_exit(*wait_status));
    process_.reset();
  }
}

double NodeProcess::read_peak_memory_mb() const {
  double kibibytes = 0;
  if (process_) {
    std::ifstream status(fmt::format("/proc/{}/status", process_->get_id()));
    for (std::string word; status >> word && word != "VmHWM:";) {
    }
    status >> kibibytes;
  }
  return kibibytes * 1024 / 1e6;
}

void NodeProcess::request_stop() {
  finish_disk_preparation();
  poll_trigger();
  check_for_exit();
  triggers_.clear();
  publish_first_trigger();
  if (process_) {
    process_->send_signal(SIGTERM);
  }
  for (const NodeCondition condition : {NodeCondition::paused, NodeCondition::disk_stalled, NodeCondition::disk_full}) {
    set_condition(condition, false);
  }
}

void NodeProcess::finish_stop(Timestamp deadline) {
  killed_process_.reset();
  if (process_) {
    while (!process_->poll_exit() && read_system_time() < deadline) {
      std::this_thread::sleep_for(2ms);
    }
    process_->send_signal(SIGKILL);
    // A daemon that was only just restarted has no signal handler yet, and ends by the signal.
    if (const int wait_status = process_->wait_for_exit(); wait_status != 0 && wait_status != SIGTERM) {
      record_.unexpected_exits.push_back("after SIGTERM, " + describe_exit(wait_status));
    }
  }
  record_.final_logs.push_back(disk_.read_node_log());
}

}  // namespace wabp
