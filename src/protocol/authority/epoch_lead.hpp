#pragma once

#include <boost/container/flat_map.hpp>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"

namespace wabp {

/// Exceeds a rollover of the GPS week number, and keeps every epoch exact in a double.
inline constexpr Duration kMaxEpochLead = std::chrono::years{20};

/// How far a master's epochs are ahead of its clock, so that they rise across a backward step of the area's clocks; see
/// docs/internals/authority.md and spec/epoch_lead.pml.
class EpochLead {
 public:
  /// `area` must outlive this object. No other member function allocates.
  explicit EpochLead(const AreaConfig& area);

  /// `sender` is a substation or a master, this one included. Neither clock needs to be trusted.
  void on_report(NodeId sender, const EpochKnowledge& knowledge);
  /// Raises the lead above the reports, which needs a trusted `now`. An epoch that is at most `tolerance` ahead needs
  /// none. Returns whether the lead rose.
  bool update_lead(Timestamp now, Duration tolerance);
  /// Returns the highest epoch that `node` has reported.
  Epoch get_highest_epoch(NodeId node) const { return reports_.at(node).highest_epoch; }
  Duration get_lead() const { return lead_; }

 private:
  Duration compute_required_lead(const EpochKnowledge& knowledge, Timestamp now, Duration tolerance) const;

  const AreaConfig& area_;
  /// The highest values that each node has reported.
  boost::container::flat_map<NodeId, EpochKnowledge> reports_;
  Duration lead_{};
};

}  // namespace wabp
