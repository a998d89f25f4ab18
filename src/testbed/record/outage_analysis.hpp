#pragma once

#include "testbed/record/record_chunk.hpp"

namespace wabp {

/// What the chunks of one session say about its host.
struct SessionObservation {
  DaemonStart start;
  Timestamp observed_until;
  /// The session ended normally, and none of its chunks is missing.
  bool is_complete = false;
  Duration clock_step{};
  /// Each has ended by `observed_until`, unless the session is complete.
  std::vector<HostSilence> silences;
  std::vector<LateAction> late_actions;
};

/// `observations` is indexed like `hosts`, and then like HostEntry::sessions.
std::vector<Outage> find_outages(const RunDescription& description, const std::vector<HostEntry>& hosts,
                                 const std::vector<std::vector<SessionObservation>>& observations);

}  // namespace wabp
