#pragma once

#include <memory>

#include "common/core/config.hpp"
#include "common/core/equipment_ports.hpp"
#include "common/core/input_state.hpp"
#include "platform/adapters/iec61850/frame_handler.hpp"
#include "platform/adapters/iec61850/goose.hpp"
#include "platform/config/equipment_config.hpp"

namespace wabp {

/// Adds the switch positions and trip inputs from GOOSE subscriptions to the measurements of another source. A
/// position that is missing, expired, invalid or intermediate is reported as unknown. Does no I/O.
class GoosePositionSource final : public MeasurementSource, public FrameHandler {
 public:
  /// Throws InputError if an input names no breaker or disconnector of the substation.
  GoosePositionSource(const SubstationConfig& substation, const std::vector<GoosePositionInput>& inputs,
                      std::shared_ptr<MeasurementSource> source,
                      const std::vector<GoosePositionInput>& trip_inputs = {});

  void on_frame(ByteSpan frame, Timestamp received_at) override;

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_->get_wakeup_time(required_tick); }
  bool has_failed_input(Timestamp now) const override;

  /// Returns the inputs that were valid in the latest measurement.
  std::vector<InputState> make_snapshot() const;
  /// Each input takes its value from `states` until its own first message, which may be a minute away.
  void restore_snapshot(std::span<const InputState> states);

 private:
  struct ValueChange {
    Timestamp received_at;
    std::optional<bool> is_open;
  };

  struct Subscription {
    GoosePositionInput input;
    std::size_t terminal_index = 0;
    /// Of a disconnector: its bit in TerminalMeasurement::open_disconnectors, for each terminal.
    std::vector<std::uint8_t> disconnector_masks{};
    /// Of a trip input: its bit in TripInputs. Its boolean is true unless `is_open`.
    std::uint8_t trip_input_mask = 0;
    /// `is_open` as of the latest tick that was read, and its later changes, oldest first. The samples of a tick arrive
    /// after its messages, and long after them if the process was stalled.
    std::optional<bool> is_open_at_tick;
    StaticVector<ValueChange, 16> pending_changes;
    Timestamp received_at;
    /// The end of the last message's time allowed to live.
    Timestamp expires_at;
    Timestamp changed_at;
    std::uint32_t st_num = 0;
    std::uint32_t sq_num = 0;
    /// Empty if the last message had no usable position.
    std::optional<bool> is_open;
    /// While an intermediate position follows a usable one: the time at which the switch must have completed its
    /// travel.
    Timestamp travel_deadline;
    /// Of the first usable message. In another layout, the indices of `input` may select another signal.
    std::optional<std::size_t> layout_digest;
    Timestamp first_received_at = kNever;
    /// From the replaced process. It holds before `first_received_at`.
    std::optional<InputState> restored;

    std::uint64_t compute_signal_digest() const;
    /// Returns `is_open` as of `tick`, which apply_changes() must have had.
    std::optional<bool> find_value(Tick tick, Timestamp now) const;
    /// Also true after a backward clock step, which leaves the age of the last message unknown.
    bool is_expired(Timestamp now) const;
    bool is_newer(const GoosePdu& pdu) const;
    void update_position(const GoosePdu& pdu);
    /// Makes `is_open` the value of the ticks from `time` on.
    void queue_change(Timestamp time);
    /// Requires is_expired(`now`). The ticks before the expiry keep their values, unless the clock has stepped back.
    void expire_value(Timestamp now);
    void apply_changes(Tick tick);
  };

  static void write_input(const Subscription& subscription, std::optional<bool> is_open, Measurement& measurement);

  std::shared_ptr<MeasurementSource> source_;
  std::vector<Subscription> subscriptions_;
  Measurement measurement_;
};

}  // namespace wabp
