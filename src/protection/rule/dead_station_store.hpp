#pragma once

#include "protection/rule/dead_station_rule.hpp"

namespace wabp {

/// Returns the hash of `zone` without its settings, on which the reports do not depend.
ConfigHash compute_dead_station_hash(const ZoneConfig& zone);

/// The far ends' reports of the latest ticks of one dead-station zone.
class DeadStationStore {
 public:
  static constexpr int kTickCount = 8;

  /// `zone` must outlive the store.
  explicit DeadStationStore(const ZoneConfig& zone);

  const ZoneConfig& get_zone() const { return zone_; }
  const SubstationSet& get_far_ends() const { return far_ends_; }
  ConfigHash get_hash() const { return hash_; }

  /// Returns false, and ignores `report`, if it is a duplicate, is not of a recent sample tick, or does not match the
  /// zone's configuration.
  bool add_report(const DeadStationReport& report, Timestamp received_at);
  void discard_reports();

  DeadStationReports find_reports(Tick tick) const;
  bool is_complete(Tick tick) const;
  /// Requires is_complete(`tick`).
  Evidence make_evidence(Tick tick) const;

 private:
  std::size_t get_slot_index(Tick tick, std::size_t far_end_index) const;

  const ZoneConfig& zone_;
  SubstationSet far_ends_;
  ConfigHash hash_;
  std::vector<DeadStationReport> slots_;
};

}  // namespace wabp
