#pragma once

#include "core/node.hpp"
#include "testbed/injection/published_value.hpp"

namespace wabp {

/// Environment variables of the injection library: the inherited descriptor of an array of InjectionPage, the node's
/// index in it, and the directory for the undo journals. Without the last, writes are not journaled.
inline constexpr const char* kPageDescriptorVariable = "WABP_INJECTION_DESCRIPTOR";
inline constexpr const char* kPageIndexVariable = "WABP_INJECTION_INDEX";
inline constexpr const char* kUndoDirectoryVariable = "WABP_INJECTION_UNDO_DIRECTORY";

/// The error of a node's clocks. Steps move only CLOCK_REALTIME; drift moves CLOCK_MONOTONIC too.
struct ClockError {
  Duration step_offset{};
  /// The drift that had accumulated at `drift_origin`, which is a true monotonic time.
  Duration drift_offset{};
  Duration drift_origin{};
  double drift_rate = 0;

  Duration get_drift_offset(Duration true_monotonic) const {
    return drift_offset + std::chrono::duration_cast<Duration>((true_monotonic - drift_origin) * drift_rate);
  }
};

/// Makes a master signal itself while it sends a decision.
struct DecisionTrigger {
  enum class State : std::uint8_t { idle, armed, fired };

  /// The launcher writes the next three fields before `armed`; the node writes the others before `fired`.
  std::atomic<State> state{State::idle};
  int signal_number = 0;
  /// Decisions for earlier windows do not fire the trigger.
  Tick earliest_window_start;
  /// Lets the first datagram pass, if the decision has several target substations.
  bool fires_between_sends = false;

  /// True time.
  Timestamp fired_at;
  /// The datagram that the master was about to send.
  std::size_t datagram_size = 0;
  std::array<std::uint8_t, kMaxDatagramSize> datagram{};
};

/// The shared memory through which the launcher controls the injection library in one node. It outlives restarts.
struct alignas(4096) InjectionPage {
  PublishedValue<ClockError> clock_error;
  /// Each counts the active events of its kind, which may overlap.
  std::atomic<int> disk_stall_count{0};
  std::atomic<int> disk_full_count{0};
  DecisionTrigger trigger;
};

}  // namespace wabp
