#pragma once

#include <array>
#include <optional>

#include "core/config.hpp"
#include "wire/message.hpp"

namespace wabp {

/// Finds, in the bids that one witness receives, the lapses of authority that a transient delay spike caused, and
/// lengthens later grants to outlast such spikes. A stall, a cut or a route change does not count.
class LapseMonitor {
 public:
  explicit LapseMonitor(const AuthoritySettings& settings)
      : max_bid_gap_(settings.bid_interval + settings.failure_timeout) {}

  /// Takes each master's bids in the order of their send times.
  void record_bid(const Envelope& envelope, const Bid& bid);

  /// Returns the addition to AuthoritySettings::grant_margin, which still shrinks for a successor's deadline.
  Duration get_margin_extension(Timestamp now) const { return margin_extension_.get_value(now); }
  /// Returns the addition to the smallest margin. It can make a successor miss its deadline.
  Duration get_floor_extension(Timestamp now) const;

 private:
  /// A duration that rises in steps and decays linearly.
  class Extension {
   public:
    void add_step(Duration step, Timestamp now);
    Duration get_value(Timestamp now) const;

   private:
    Timestamp zero_at_;
  };

  struct Lapse {
    Epoch epoch{};
    Timestamp started_at;
    Duration peak_excess_delay{};
    bool has_delayed_decision = false;
  };

  struct MasterState {
    Timestamp sent_at;
    Timestamp bid_gap_ended_at;
    Duration round_trip{};
    Duration mean_round_trip{};
    bool holds_authority = false;
    std::optional<Lapse> lapse;
  };

  /// Returns whether `lapse` needs no further bids. `excess_delay` is the bid's round trip less the mean.
  bool resolve_lapse(Lapse& lapse, const Bid& bid, Duration excess_delay, Timestamp now);

  Duration max_bid_gap_;
  std::array<MasterState, 2> masters_;
  Extension margin_extension_;
  Extension floor_extension_;
};

}  // namespace wabp
