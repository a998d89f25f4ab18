#pragma once

#include "common/core/core_report.hpp"
#include "protection/measurement/station_monitor.hpp"

namespace wabp {

struct StationServices;

/// Tells the masters which terminals have one CT core, and which cores have failed. The number of cores follows from
/// the measurements, so it is not part of a plan.
class CoreReporter {
 public:
  /// No other member function allocates.
  explicit CoreReporter(const SubstationConfig& config);

  /// Returns whether a terminal's number of cores has changed, as after a replacement with other equipment.
  bool update_core_counts(const Measurement& measurement);

  /// `index` is in SubstationConfig::terminals. Returns nullopt until the first measurement.
  std::optional<std::size_t> find_core_count(std::size_t index) const {
    return index < core_counts_.size() ? std::optional<std::size_t>(core_counts_[index]) : std::nullopt;
  }
  bool has_failed_core(const StationMonitor& monitor) const;
  /// `area_index` is in SubstationConfig::areas.
  CoreReport make_report(std::size_t area_index, const StationServices& station) const;

 private:
  /// For each terminal, the index of the one that has the inputs of its CT.
  std::vector<std::size_t> input_indices_;
  /// For each of SubstationConfig::terminals; 0 for an unmetered feeder. Empty until the first measurement.
  std::vector<int> core_counts_;
  /// For each area, the index in SubstationConfig::terminals of each terminal of its report.
  std::vector<std::vector<std::size_t>> reported_indices_;
};

}  // namespace wabp
