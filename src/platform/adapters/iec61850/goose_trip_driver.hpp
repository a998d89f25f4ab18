#pragma once

#include <functional>

#include "common/core/config.hpp"
#include "common/core/equipment_ports.hpp"
#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/config/equipment_config.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// Publishes a data set with one boolean for each breaker, which is true for a pulse after a trip. Does no I/O itself.
/// Pulses and retransmissions follow the monotonic clock, so that a clock step neither lengthens nor shortens them.
class GooseTripDriver final : public BreakerDriver, public Pollable {
 public:
  /// Returns whether the frame was sent.
  using FrameSender = std::function<bool(ByteSpan frame)>;
  using ClockReader = std::function<ClockReading()>;
  /// Returns whether the interface has a carrier.
  using LinkProbe = std::function<bool()>;

  /// Throws InputError if `config` is invalid or does not fit the substation. Without `probe_link`, only the
  /// repetitions show the state of the link.
  GooseTripDriver(const SubstationConfig& substation, GooseTripConfig config, const MacAddress& source,
                  FrameSender send_frame, ClockReader read_clock, LinkProbe probe_link = {});

  void trip_breaker(TerminalId breaker, Timestamp now) override;
  void test_breaker(TerminalId breaker, Timestamp now) override;
  void set_lockout(TerminalId breaker, bool is_locked_out) override;
  bool has_lockout_output() const override { return config_.lockout_gocb_ref.has_value(); }
  bool has_failed_output() const override { return has_failed_output_; }
  void set_send_deadline(TerminalId breaker, Timestamp deadline) override;
  bool has_sent_trip(TerminalId breaker) const override;
  void set_clock_state(bool is_good) override { is_clock_good_ = is_good; }

  std::uint32_t get_st_num() const { return std::max(trips_.st_num, lockouts_.st_num); }
  /// Continues after another process's last `st_num`, because a subscriber may discard messages with a lower one.
  void resume_after(std::uint32_t st_num);

  int get_descriptor() const override { return -1; }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override;

 private:
  static constexpr Duration kNoDeadline = Duration::max();
  /// The end of a lockout's pulse.
  static constexpr Duration kLatched = kNoDeadline - 1ns;

  /// A control block. Test frames have their own, because a subscriber tracks one pair of counters for each.
  struct Stream {
    EthernetHeader header;
    std::string gocb_ref;
    std::string go_id;
    std::string dat_set;
    /// For each entry of the data set, the end of its pulse, or kNoDeadline while it is false.
    std::vector<Duration> pulse_ends;
    /// `pulse_ends` as of the last frame that was sent.
    std::vector<Duration> sent_pulse_ends = pulse_ends;
    /// For each entry, when it returns to `sent_pulse_ends` unless a frame is sent; kNoDeadline for never.
    std::vector<Duration> send_deadlines = pulse_ends;
    Duration next_send_at{};
    Timestamp changed_at;
    std::uint32_t st_num = 0;
    std::uint32_t sq_num = 0;
    Duration interval{};

    Duration get_first_pulse_end() const { return std::ranges::min(pulse_ends); }
    /// Clears the pulses that have ended or missed their send deadline. Returns whether an entry has changed.
    bool expire_pulses(Duration monotonic_time);
  };

  void start_pulse(Stream& stream, TerminalId breaker);
  void publish_change(Stream& stream, const ClockReading& clock);
  void publish_state(Stream& stream, const ClockReading& clock);

  GooseTripConfig config_;
  FrameSender send_frame_;
  ClockReader read_clock_;
  LinkProbe probe_link_;
  /// On the monotonic clock.
  Duration next_link_probe_at_ = probe_link_ ? Duration{} : kNoDeadline;
  /// For each boolean; nullopt for a spare one.
  std::vector<std::optional<TerminalId>> breakers_;
  Stream trips_;
  Stream tests_;
  /// It is silent until the first call of set_lockout(), and a change is published by process_events().
  Stream lockouts_;
  bool has_lockout_changed_ = false;
  bool is_clock_good_ = false;
  bool has_failed_output_ = false;
};

}  // namespace wabp
