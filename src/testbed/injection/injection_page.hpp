#pragma once

#include <csignal>

#include "common/core/node.hpp"
#include "testbed/injection/published_value.hpp"
#include "testbed/scenario/testbed.hpp"

namespace wabp {

/// Environment variables of the injection library: the inherited descriptor of an array of InjectionPage, the node's
/// index in it, and the directory for the undo journals. Without the last, writes are not journaled.
inline constexpr const char* kPageDescriptorVariable = "WABP_INJECTION_DESCRIPTOR";
inline constexpr const char* kPageIndexVariable = "WABP_INJECTION_INDEX";
inline constexpr const char* kUndoDirectoryVariable = "WABP_INJECTION_UNDO_DIRECTORY";

/// Carries a DecisionTrigger with the effect `kill` or `pause` into a master, and its firing back.
struct TriggerSlot {
  enum class State : std::uint8_t { idle, armed, fired, not_holder };

  /// The launcher writes the next seven fields before `armed`; the node writes the others before it ends that state.
  std::atomic<State> state{State::idle};
  NodeId master{};
  Tick earliest_window_start;
  std::optional<Tick> latest_window_start;
  std::uint32_t sent_count = 0;
  TriggerEffect effect = TriggerEffect::kill;
  FailureScope scope = FailureScope::process;
  bool requires_authority = false;

  /// True time.
  Timestamp fired_at;
  /// The datagram that the master was about to send.
  std::size_t datagram_size = 0;
  std::array<std::uint8_t, kMaxDatagramSize> datagram{};
};

/// The shared memory through which the launcher controls the injection library in one node. It outlives restarts.
struct alignas(4096) InjectionPage {
  PublishedValue<ClockError> clock_error;
  std::atomic<bool> is_disk_stalled{false};
  std::atomic<bool> is_disk_full{false};
  /// Set by a `pause` trigger, which blocks the sending thread until the launcher clears it.
  std::atomic<bool> is_send_paused{false};
  /// The child process of a master, or 0. The master reaps it only at its exit, so the identifier is not reused
  /// earlier.
  std::atomic<pid_t> watchdog_id{0};
  TriggerSlot trigger;

  void signal_watchdog(int signal_number) const {
    if (const pid_t process_id = watchdog_id; process_id > 0) {
      ::kill(process_id, signal_number);
    }
  }
};

}  // namespace wabp
