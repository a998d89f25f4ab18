#pragma once

#include "core/current_samples.hpp"
#include "measurement/current_compensator.hpp"
#include "measurement/two_cores/onset_detector.hpp"

namespace wabp {

struct TerminalInput;

/// Keeps the history behind TerminalRecord::samples.
class CurrentSampler {
 public:
  explicit CurrentSampler(double frequency_hz) : frequency_hz_(frequency_hz) {}

  /// Takes each tick's `input`.
  void add_tick(const TerminalInput& input, const CurrentCompensator& compensator);
  CurrentSamples encode_samples() const;

 private:
  struct Entry {
    PhaseSamples change{};
    /// The peaks that the increment or the superimposed phasors show, whichever is larger.
    double current_pu = 0;
    double voltage_pu = 0;
    /// An event behind the terminal has begun.
    bool is_reverse_onset = false;
  };

  const Entry& get_entry(std::size_t age) const { return entries_[(tick_count_ - age) % entries_.size()]; }
  bool has_other_event() const;

  double frequency_hz_;
  std::array<Entry, 2 * std::size_t{kPersistenceTickCount}> entries_{};
  std::size_t tick_count_ = 0;
  OnsetDetector onsets_;
  /// The decaying sum of the products of the two increments. An event behind the terminal makes it positive.
  double incremental_energy_ = 0;
};

}  // namespace wabp
