#include "common/wire/peer_processes.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

/// A process that has been silent for this time yields to any other.
constexpr Duration kSilenceTimeout = 150ms;
/// A shorter overlap may be a restart, with datagrams of the old process still in flight.
constexpr Duration kMinDuplicateOverlap = 100ms;

}  // namespace

bool PeerProcesses::Process::record_datagram(const DatagramHeader& header, Timestamp received_at) {
  if (!window.accept_sequence(header.get_sequence())) {
    return false;
  }
  is_isolated = header.is_sender_isolated();
  last_sent_at = std::max(last_sent_at, header.sent_at);
  newest_sent_at = header.get_sequence() == window.get_highest_sequence() ? header.sent_at : newest_sent_at;
  last_received_at = received_at;
  return true;
}

std::optional<DropCause> PeerProcesses::find_drop_cause(const DatagramHeader& header, Timestamp received_at) {
  if (selected_.window.is_near(header.get_sequence())) {
    return selected_.record_datagram(header, received_at) ? std::nullopt : std::optional(DropCause::replayed);
  }
  if (!other_.window.is_near(header.get_sequence())) {
    if (header.sent_at <= forgotten_until_) {
      return DropCause::replayed;
    }
    forgotten_until_ = std::max(forgotten_until_, other_.last_sent_at);
    const bool is_other_running = std::chrono::abs(received_at - other_.last_received_at) <= kSilenceTimeout;
    displacing_since_ = is_other_running ? std::min(displacing_since_, received_at) : kNever;
    other_ = {.first_sent_at = header.sent_at, .first_received_at = received_at};
  }
  if (!other_.record_datagram(header, received_at)) {
    return DropCause::replayed;
  }
  const auto get_rank = [](const Process& process) {
    return std::pair(!process.is_isolated, process.window.get_highest_sequence());
  };
  // A successor has the lower sequence numbers if its predecessor started with its clock ahead.
  const bool is_successor = !other_.is_isolated && other_.first_sent_at > selected_.newest_sent_at;
  if (is_successor || get_rank(other_) > get_rank(selected_) ||
      std::chrono::abs(received_at - selected_.last_received_at) > kSilenceTimeout) {
    std::swap(selected_, other_);
    displacing_since_ = kNever;
    return std::nullopt;
  }
  const bool is_duplicate =
      compute_overlap() > kMinDuplicateOverlap ||
      std::min(selected_.last_received_at, other_.first_received_at) - kMinDuplicateOverlap > displacing_since_;
  return is_duplicate ? DropCause::duplicate_sender : DropCause::replayed;
}

Duration PeerProcesses::compute_overlap() const {
  const auto compute_common_time = [this](Timestamp Process::*first, Timestamp Process::*last) {
    return std::min(selected_.*last, other_.*last) - std::max(selected_.*first, other_.*first);
  };
  return std::min(compute_common_time(&Process::first_sent_at, &Process::last_sent_at),
                  compute_common_time(&Process::first_received_at, &Process::last_received_at));
}

}  // namespace wabp
