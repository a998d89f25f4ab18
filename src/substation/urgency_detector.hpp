#pragma once

#include <span>
#include <vector>

#include "core/config.hpp"
#include "core/measurement.hpp"

namespace wabp {

enum class Urgency : std::uint8_t {
  /// The frame may wait to be packed.
  none,
  urgent,
  /// One of the first frames of a nearby fault. It is sent twice, because a holder that loses several of them decides
  /// so long after the standby that a handover misses the standby's deadline.
  critical,
};

/// Finds the ticks whose frames may complete a decision and so must not wait to be packed with later ones.
///
/// A zone's evidence becomes sufficient while a fault's current builds up through the phasor filter, which each end
/// sees as a changing current or a falling voltage, or when a flag or a timer changes.
class UrgencyDetector {
 public:
  explicit UrgencyDetector(const SubstationConfig& config);

  /// Takes every tick in order.
  Urgency detect_urgency(const Measurement& measurement, std::span<const TerminalRecord> records);

 private:
  struct Terminal {
    bool is_branch = false;
    bool has_trip_delay = false;
    // The state at the previous tick.
    ThreePhase current{};
    std::uint8_t flags = 0;
    Direction direction = Direction::none;

    bool is_urgent(const ThreePhase& new_current, const TerminalRecord& record) const;
  };

  std::vector<Terminal> terminals_;
  std::vector<ThreePhase> voltages_;
  /// Consecutive ticks that changed as fast as near a fault.
  std::int64_t steep_tick_count_ = 0;
};

}  // namespace wabp
