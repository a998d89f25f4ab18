#pragma once

#include <bitset>
#include <span>

#include "node/substation/dead_station_ends.hpp"

namespace wabp {

/// Keeps the recent samples of one substation's terminals in one dead-station zone.
class DeadStationSampler {
 public:
  /// `config` must outlive the sampler. `zone` has ZoneConfig::dead_station.
  DeadStationSampler(const SubstationConfig& config, const ZoneConfig& zone);

  /// `measurement.tick` is a multiple of get_sample_interval(), and `records` are those of the whole substation.
  void add_sample(const Measurement& measurement, std::span<const TerminalRecord> records);
  void discard_samples();
  /// See DeadStationSample::kMayBeReversedBit.
  void set_may_have_reversed_vt(bool value) { may_have_reversed_vt_ = value; }

  /// Has the fields that the latest add_sample() has measured.
  const DeadStationReport& get_report() const { return report_; }
  /// Returns whether the current has changed about one delay before the latest sample.
  bool is_report_due() const { return (changes_ & due_changes_).any(); }
  bool has_recent_change() const { return changes_.any(); }
  bool has_single_core() const { return has_single_core_; }
  /// Returns whether the latest sample has the voltage of a terminal whose VT has not failed.
  bool has_sound_vt() const { return has_sound_vt_ && !may_have_reversed_vt_; }

 private:
  /// What a step is detected in.
  struct Reading {
    Tick tick;
    std::array<ThreePhase, 2> core_currents{};
    std::optional<ThreePhase> voltage;
    bool may_be_saturated = false;
    bool is_closed = false;
  };
  struct Terminal {
    const TerminalConfig* config = nullptr;
    /// In SubstationConfig::terminals and ::buses.
    std::size_t index = 0;
    std::size_t bus_index = 0;
    /// The indexes of all terminals at its end of the line.
    std::vector<std::size_t> end_indexes;
    Phasor rotation;
    /// Those of the two previous samples, oldest first.
    std::array<Reading, 2> readings{};
    bool has_failed_vt = false;
  };
  /// For each core, the positive and the negative sequence.
  using SequenceCurrents = std::array<Phasor, 4>;
  /// Bit `age`: the sample that is `age` intervals old.
  using SampleSet = std::bitset<kDeadStationSampleCount>;

  static bool has_undervoltage(const Terminal& terminal, const ThreePhase& voltage,
                               std::span<const TerminalRecord> records);
  static bool has_step(const Reading& earlier, const Reading& later);
  /// Stores `reading`, and returns whether it has a step.
  bool add_reading(Terminal& terminal, const Reading& reading) const;
  void append_sample(Tick tick, const DeadStationSample& sample, const SequenceCurrents& currents);

  std::chrono::milliseconds interval_;
  std::vector<Terminal> terminals_;
  DeadStationEnds ends_;
  DeadStationReport report_;
  /// Those of the latest samples, oldest first.
  std::array<SequenceCurrents, 3> recent_currents_{};
  SampleSet changes_;
  SampleSet due_changes_;
  bool has_single_core_ = false;
  bool has_sound_vt_ = false;
  bool may_have_reversed_vt_ = false;
};

}  // namespace wabp
