#pragma once

#include <map>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"

namespace wabp {

/// Supervises the direct paths to the far ends of this substation's branches, which otherwise carry nothing between
/// faults. It counts time in heartbeats, so neither a clock step nor a pause raises the alarm.
class FarEndMonitor {
 public:
  /// No other member function allocates.
  explicit FarEndMonitor(const SubstationConfig& config);

  /// Call it every kHeartbeatInterval.
  void send_due_probes(MessageSender& sender, Timestamp now);
  void on_probe(NodeId sender, const StationProbe& probe);
  bool has_unreachable_far_end() const;

 private:
  /// The time since each far end's last answer.
  std::map<NodeId, Duration> silences_;
};

}  // namespace wabp
