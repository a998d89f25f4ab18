#pragma once

#include <array>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <complex>
#include <cstring>
#include <optional>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "common/core/decision.hpp"
#include "common/core/enum_names.hpp"
#include "common/core/measurement.hpp"
#include "common/core/node.hpp"
#include "common/core/operator_order.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/terminal_record.hpp"
#include "common/wire/compact_codec.hpp"

// The binary encoding of messages and log entries; see docs/internals/wire-format.md. An aggregate is encoded as its
// fields in declaration order, so a change to a field changes the format.

namespace wabp {

static_assert(std::endian::native == std::endian::little, "the codec copies integers in native byte order");
static_assert(std::has_unique_object_representations_v<Checkpoint>, "the codec copies a Checkpoint's currents whole");

inline constexpr std::size_t kTickSize = 6;
/// In the encoding of Checkpoint::change_offset_ms: Checkpoint::voltage_angle follows the currents.
inline constexpr std::uint8_t kHasVoltageAngleBit = 1U << 7U;
/// In the encoding of OperatorOrder::scope: OperatorOrder::location follows the reason.
inline constexpr std::uint8_t kHasLocationBit = 1U << 7U;
/// Likewise for OperatorOrder::revision, unless that is 0.
inline constexpr std::uint8_t kHasRevisionBit = 1U << 6U;
/// Likewise for OperatorOrder::ownership_id.
inline constexpr std::uint8_t kHasOwnershipIdBit = 1U << 5U;
/// Likewise for OperatorOrder::zone_generation.
inline constexpr std::uint8_t kHasZoneGenerationBit = 1U << 4U;
/// TerminalRecord::unit_skew is encoded in the four high bits of the exponent of TerminalRecord::currents.
inline constexpr std::uint8_t kUnitSkewFactor = 1U << 4U;

template <std::size_t Capacity>
using LengthPrefix = std::conditional_t<(Capacity < 256), std::uint8_t, std::uint16_t>;

/// TerminalRecord::direction, in one byte with MonitorState. Its high bits announce the optional fields.
struct EncodedDirection {
  static constexpr std::uint8_t kHasCoresBit = 1U << 7U;
  /// With kHasBreakerDigestBit, it is MonitorState::is_from_trip_input instead.
  static constexpr std::uint8_t kHasRisingCurrentBit = 1U << 6U;
  static constexpr std::uint8_t kHasBreakerDigestBit = 1U << 5U;
  static constexpr std::uint8_t kHasFailureTimerBit = 1U << 4U;
  static constexpr std::uint8_t kIsStartingBit = 1U << 3U;

  /// Announces TerminalRecord::samples, whose first byte then holds the direction.
  static constexpr Direction kHasSamples{7};

  Direction direction = Direction::none;
  bool has_cores = false;
  bool has_rising_current = false;
  bool has_breaker_digest = false;
  MonitorState monitor_state{};
};

/// TerminalRecord::checkpoints of `record`. The high bits of their count hold or announce four later fields.
template <class Record>
struct EncodedCheckpoints {
  Record& record;
};
inline constexpr std::uint8_t kHasLineVoltagesBit = 1U << 7U;
inline constexpr std::uint8_t kHasBusMismatchBit = 1U << 6U;
/// TerminalRecord::end follows the count, in one or three bytes.
inline constexpr std::uint8_t kHasEndStateBit = 1U << 5U;
/// TerminalRecord::omitted_breakers follows that.
inline constexpr std::uint8_t kHasOmittedBreakersBit = 1U << 4U;
static_assert(kMaxCheckpoints < kHasOmittedBreakersBit);
inline constexpr std::uint8_t kIsUnprovenBit = 1U << 3U;
inline constexpr std::uint8_t kIsCoupledBit = 1U << 4U;
inline constexpr std::uint8_t kIsIsolatedBit = 1U << 5U;
inline constexpr std::uint8_t kHasThroughCurrentBit = 1U << 6U;
/// EndState::voltage_change follows, and a byte with the dip and, in two bits each, the failure's sides.
inline constexpr std::uint8_t kHasEndVoltagesBit = 1U << 7U;
inline constexpr unsigned kOwnSideShift = 4;
inline constexpr unsigned kOppositeSideShift = 6;

/// TerminalRecord::samples, with the direction that they have displaced.
struct EncodedSamples {
  static constexpr std::uint8_t kExponentFactor = 1U << 4U;

  Direction direction = Direction::none;
  CurrentSamples samples;
};

inline void initialize_optional_fields(TerminalRecord& record, const EncodedDirection& encoded) {
  record.cores = encoded.has_cores ? std::optional(CoreEvidence{}) : std::nullopt;
  record.rising_current = encoded.has_rising_current ? std::optional(RisingCurrent{}) : std::nullopt;
  record.breaker_digest = encoded.has_breaker_digest ? std::optional(BreakerDigest{}) : std::nullopt;
  record.samples = encoded.direction == EncodedDirection::kHasSamples ? std::optional(CurrentSamples{}) : std::nullopt;
}

/// Returns whether the encoding of `record` below decodes. A record from a block may break its rules.
inline bool is_storable(const TerminalRecord& record) {
  return !(record.breaker_digest ? record.rising_current.has_value() : record.monitor_state.is_from_trip_input) &&
         record.end.number <= kMaxZoneSubstations && record.end.voltage_dip <= EndState::kMaxDip &&
         std::ranges::max(record.end.failure_sides) <= FailureSide::omitted &&
         record.currents.exponent < kUnitSkewFactor && record.unit_skew.code < UnitSkew::kLevelsUs.size() &&
         (!record.samples || record.samples->exponent <= CurrentSamples::kMaxExponent);
}

/// Visits TerminalRecord::currents, whose exponent also holds TerminalRecord::unit_skew.
template <class Record, class Visitor>
void visit_currents(Record& record, Visitor& visit_field) {
  PhaseCurrents encoded = record.currents;
  encoded.exponent = encoded.exponent % kUnitSkewFactor + record.unit_skew.code * kUnitSkewFactor;
  visit_field(encoded);
  if constexpr (!std::is_const_v<Record>) {
    record.unit_skew.code = encoded.exponent / kUnitSkewFactor;
    encoded.exponent %= kUnitSkewFactor;
    record.currents = encoded;
  }
}

template <class Record, class Visitor>
void visit_samples(Record& record, Visitor& visit_field) {
  if (!record.samples) {
    return;
  }
  EncodedSamples encoded{record.direction, *record.samples};
  visit_field(encoded);
  if constexpr (!std::is_const_v<Record>) {
    record.direction = encoded.direction;
    record.samples = encoded.samples;
  }
}

/// Visits the fields of a TerminalRecord in order; the optional ones only if earlier fields announce them.
template <class Record, class Visitor>
void for_each_encoded_field(Record& record, Visitor visit_field) {
  boost::pfr::for_each_field(record, [&]<class Field>(Field& field) {
    if constexpr (std::is_same_v<const Field, const Direction>) {
      EncodedDirection encoded{record.samples ? EncodedDirection::kHasSamples : field, record.cores.has_value(),
                               record.rising_current.has_value(), record.breaker_digest.has_value(),
                               record.monitor_state};
      visit_field(encoded);
      if constexpr (!std::is_const_v<Record>) {
        field = encoded.direction;
        record.monitor_state = encoded.monitor_state;
        initialize_optional_fields(record, encoded);
      }
    } else if constexpr (std::is_same_v<const Field, const PhaseCurrents>) {
      visit_currents(record, visit_field);
    } else if constexpr (std::is_same_v<const Field, const decltype(TerminalRecord::checkpoints)>) {
      EncodedCheckpoints<Record> encoded{record};
      visit_field(encoded);
    } else if constexpr (std::is_same_v<const Field, const std::optional<CoreEvidence>> ||
                         std::is_same_v<const Field, const std::optional<LineVoltages>> ||
                         std::is_same_v<const Field, const std::optional<RisingCurrent>> ||
                         std::is_same_v<const Field, const std::optional<BreakerDigest>>) {
      if (field) {
        visit_field(*field);
      }
    } else if constexpr (std::is_same_v<const Field, const std::optional<CurrentSamples>>) {
      visit_samples(record, visit_field);
    } else if (!std::is_same_v<const Field, const bool> && !std::is_same_v<const Field, const UnitSkew> &&
               !std::is_same_v<const Field, const MonitorState> && !std::is_same_v<const Field, const EndState> &&
               !std::is_same_v<const Field, const OmittedBreakers> &&
               (!std::is_same_v<const Field, const BranchVoltages> || record.has_voltages()) &&
               (!std::is_same_v<const Field, const CompactCurrent> || record.has_voltage_angles())) {
      visit_field(field);
    }
  });
}

/// Writes values into a fixed buffer. After an overflow, is_valid() is false and get_size() still counts.
class Encoder {
 public:
  explicit Encoder(std::span<std::uint8_t> buffer) : buffer_(buffer) {}

  bool is_valid() const { return size_ <= buffer_.size(); }
  std::size_t get_size() const { return size_; }
  /// Returns no bytes after an overflow.
  ByteSpan get_bytes() const { return buffer_.first(is_valid() ? size_ : 0); }

  void write_bytes(const void* data, std::size_t size) {
    if (size > 0 && is_valid() && size <= buffer_.size() - size_) {
      std::memcpy(buffer_.data() + size_, data, size);
    }
    size_ += size;
  }

  template <class T>
  void write(const T& value) {
    if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
      write_bytes(&value, sizeof value);
    } else if constexpr (requires { T::kIsCompact; }) {
      CompactEncoder(*this).write_fields(value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  void write(Duration duration) { write(duration.count()); }
  void write(Timestamp time) { write(time.time_since_epoch()); }

  void write(Tick tick) {
    const std::int64_t count = tick.time_since_epoch().count();
    write_bytes(&count, kTickSize);
  }

  template <class T, std::size_t Size>
  void write(const std::array<T, Size>& items) {
    write_items(items.data(), Size);
  }

  template <class T, std::size_t Capacity>
  void write(const StaticVector<T, Capacity>& items) {
    write(static_cast<LengthPrefix<Capacity>>(items.size()));
    write_items(items.data(), items.size());
  }

  template <class T>
  void write(const std::vector<T>& items) {
    write(static_cast<std::uint32_t>(items.size()));
    write_items(items.data(), items.size());
  }

  void write(const TerminalRecord& record) {
    for_each_encoded_field(record, [this](const auto& field) { this->write(field); });
  }

  void write(EncodedCheckpoints<const TerminalRecord> encoded) {
    const TerminalRecord& record = encoded.record;
    write(static_cast<std::uint8_t>(record.checkpoints.size() | (record.line_voltages ? kHasLineVoltagesBit : 0) |
                                    (record.has_bus_mismatch ? kHasBusMismatchBit : 0) |
                                    (record.end != EndState{} ? kHasEndStateBit : 0) |
                                    (record.omitted_breakers.mask != 0 ? kHasOmittedBreakersBit : 0)));
    if (record.end != EndState{}) {
      write(record.end);
    }
    if (record.omitted_breakers.mask != 0) {
      write(record.omitted_breakers.mask);
    }
    write_items(record.checkpoints.data(), record.checkpoints.size());
  }

  void write(EndState end) {
    const auto dip_byte =
        static_cast<std::uint8_t>(end.voltage_dip | to_underlying(end.failure_sides[0]) << kOwnSideShift |
                                  to_underlying(end.failure_sides[1]) << kOppositeSideShift);
    const bool has_voltages = end.voltage_change != 0 || dip_byte != 0;
    write(static_cast<std::uint8_t>(end.number | (end.is_unproven ? kIsUnprovenBit : 0) |
                                    (end.is_coupled ? kIsCoupledBit : 0) | (end.is_isolated ? kIsIsolatedBit : 0) |
                                    (end.has_through_current ? kHasThroughCurrentBit : 0) |
                                    (has_voltages ? kHasEndVoltagesBit : 0)));
    if (has_voltages) {
      write(end.voltage_change);
      write(dip_byte);
    }
  }

  void write(const Checkpoint& checkpoint) {
    const bool has_angle = checkpoint.voltage_angle.is_present();
    write(static_cast<std::uint8_t>(checkpoint.change_offset_ms % kHasVoltageAngleBit +
                                    (has_angle ? kHasVoltageAngleBit : 0)));
    write_bytes(&checkpoint.currents, sizeof checkpoint.currents);
    if (has_angle) {
      write(checkpoint.voltage_angle);
    }
  }

  void write(const OperatorOrder& order) {
    write(order.area);
    write(order.action);
    write(static_cast<std::uint8_t>(to_underlying(order.scope) | (order.location ? kHasLocationBit : 0) |
                                    (order.revision != 0 ? kHasRevisionBit : 0) |
                                    (order.ownership_id != 0 ? kHasOwnershipIdBit : 0) |
                                    (order.zone_generation != 0 ? kHasZoneGenerationBit : 0)));
    write(order.target);
    write(order.issued_at);
    write(order.operator_name);
    write(order.reason);
    if (order.location) {
      write(*order.location);
    }
    for (const std::uint32_t value : {order.revision, order.ownership_id, order.zone_generation}) {
      if (value != 0) {
        write(value);
      }
    }
  }

  void write(EncodedDirection encoded) {
    write(static_cast<std::uint8_t>(
        to_underlying(encoded.direction) | (encoded.has_cores ? EncodedDirection::kHasCoresBit : 0) |
        (encoded.has_rising_current || encoded.monitor_state.is_from_trip_input ? EncodedDirection::kHasRisingCurrentBit
                                                                                : 0) |
        (encoded.has_breaker_digest ? EncodedDirection::kHasBreakerDigestBit : 0) |
        (encoded.monitor_state.has_failure_timer ? EncodedDirection::kHasFailureTimerBit : 0) |
        (encoded.monitor_state.is_starting ? EncodedDirection::kIsStartingBit : 0)));
  }

  void write(const EncodedSamples& encoded) {
    write(static_cast<std::uint8_t>(to_underlying(encoded.direction) |
                                    encoded.samples.exponent * EncodedSamples::kExponentFactor));
    write(encoded.samples.latest);
    write(encoded.samples.earlier);
  }

  void write(MarkedDuration duration) {
    if (duration.value != Duration{}) {
      write(MarkedDuration::kMarker);
      write(duration.value);
    }
  }

  void write(std::complex<double> value) { write_bytes(&value, sizeof value); }

  template <class T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) {
      write(*value);
    }
  }

  template <class... Types>
  void write(const std::variant<Types...>& value) {
    std::visit([this](const auto& alternative) { this->write_with_type_code(alternative); }, value);
  }

  template <class T>
  [[gnu::flatten]] void write_with_type_code(const T& value) {
    write(T::kTypeCode);
    write(value);
  }

 private:
  template <class T>
  void write_items(const T* items, std::size_t count) {
    if constexpr (std::is_integral_v<T>) {
      write_bytes(items, count * sizeof(T));
    } else {
      for (const T& item : std::span(items, count)) {
        write(item);
      }
    }
  }

  std::span<std::uint8_t> buffer_;
  std::size_t size_ = 0;
};

template <class T>
[[gnu::flatten]] std::size_t get_encoded_size(const T& value) {
  Encoder encoder({});
  encoder.write(value);
  return encoder.get_size();
}

/// Reads values from untrusted bytes. After truncated input or a value out of range, is_valid() is false.
class Decoder {
 public:
  explicit Decoder(ByteSpan bytes) : bytes_(bytes) {}

  bool is_valid() const { return is_valid_; }
  bool is_at_end() const { return bytes_.empty(); }
  bool starts_with(std::uint8_t byte) const { return !bytes_.empty() && bytes_.front() == byte; }

  template <class T>
  void read(T& value) {
    if constexpr (boost::describe::has_describe_enumerators<T>::value) {
      read_bytes(&value, sizeof value);
      check_enumerator(value);
    } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
      read_bytes(&value, sizeof value);
    } else if constexpr (requires { T::kIsCompact; }) {
      CompactDecoder(*this).read_fields(value);
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  void read(bool& value) {
    const auto byte = read_value<std::uint8_t>();
    value = check_condition(byte <= 1) && byte == 1;
  }

  void read(Duration& duration) {
    const Duration value{read_value<std::int64_t>()};
    duration = check_condition(value > -kMaxEncodedTime && value < kMaxEncodedTime) ? value : Duration{};
  }

  void read(Timestamp& time) {
    time = Timestamp{read_value<Duration>()};
    check_condition(time >= Timestamp{});
  }

  void read(Tick& tick) {
    std::int64_t count = 0;
    read_bytes(&count, kTickSize);
    const Tick value{std::chrono::milliseconds{count}};
    tick = check_condition(value < to_tick(Timestamp{kMaxEncodedTime})) ? value : Tick{};
  }

  template <class T, std::size_t Size>
  void read(std::array<T, Size>& items) {
    read_items(items.data(), Size);
  }

  template <class T, std::size_t Capacity>
  void read(StaticVector<T, Capacity>& items) {
    const std::size_t count = read_value<LengthPrefix<Capacity>>();
    items.resize(check_condition(count <= Capacity) ? count : 0, boost::container::default_init);
    read_items(items.data(), items.size());
  }

  template <class T>
  void read(std::vector<T>& items) {
    const std::size_t count = read_value<std::uint32_t>();
    items.resize(check_condition(count <= bytes_.size()) ? count : 0);
    read_items(items.data(), items.size());
  }

  void read(TerminalRecord& record) {
    record.voltages = {};
    record.current_step = {};
    for_each_encoded_field(record, [this](auto& field) { this->read(field); });
  }

  void read(EncodedCheckpoints<TerminalRecord> encoded) {
    TerminalRecord& record = encoded.record;
    const auto byte = read_value<std::uint8_t>();
    record.line_voltages = byte >= kHasLineVoltagesBit ? std::optional(LineVoltages{}) : std::nullopt;
    record.has_bus_mismatch = (byte & kHasBusMismatchBit) != 0;
    record.end = (byte & kHasEndStateBit) != 0 ? read_value<EndState>() : EndState{};
    record.omitted_breakers.mask = (byte & kHasOmittedBreakersBit) != 0 ? read_value<std::uint32_t>() : 0;
    check_condition(((byte & kHasOmittedBreakersBit) != 0) == (record.omitted_breakers.mask != 0));
    const std::size_t count = byte % kHasOmittedBreakersBit;
    record.checkpoints.resize(check_condition(count <= kMaxCheckpoints) ? count : 0, boost::container::default_init);
    read_items(record.checkpoints.data(), record.checkpoints.size());
  }

  void read(EndState& end) {
    const auto byte = read_value<std::uint8_t>();
    const bool has_voltages = (byte & kHasEndVoltagesBit) != 0;
    const std::uint8_t voltage_change = has_voltages ? read_value<std::uint8_t>() : 0;
    const std::uint8_t dip_byte = has_voltages ? read_value<std::uint8_t>() : 0;
    end = {static_cast<std::uint8_t>(byte % kIsUnprovenBit),
           (byte & kIsIsolatedBit) != 0,
           (byte & kIsUnprovenBit) != 0,
           (byte & kIsCoupledBit) != 0,
           (byte & kHasThroughCurrentBit) != 0,
           voltage_change,
           static_cast<std::uint8_t>(dip_byte & EndState::kMaxDip),
           {static_cast<FailureSide>(dip_byte >> kOwnSideShift & 3U),
            static_cast<FailureSide>(dip_byte >> kOppositeSideShift)}};
    check_condition(byte != 0 && end.number <= kMaxZoneSubstations && has_voltages == (voltage_change + dip_byte > 0));
  }

  void read(Checkpoint& checkpoint) {
    const auto first_byte = read_value<std::uint8_t>();
    checkpoint.change_offset_ms = first_byte % kHasVoltageAngleBit;
    read_bytes(&checkpoint.currents, sizeof checkpoint.currents);
    checkpoint.voltage_angle = {};
    if (first_byte >= kHasVoltageAngleBit) {
      read(checkpoint.voltage_angle);
      check_condition(checkpoint.voltage_angle.is_present());
    }
  }

  void read(OperatorOrder& order) {
    read(order.area);
    read(order.action);
    const auto scope_byte = read_value<std::uint8_t>();
    order.scope = static_cast<OrderScope>(scope_byte % kHasZoneGenerationBit);
    check_enumerator(order.scope);
    read(order.target);
    read(order.issued_at);
    read(order.operator_name);
    read(order.reason);
    order.location.reset();
    if (scope_byte >= kHasLocationBit) {
      read(order.location.emplace());
    }
    for (const auto& [bit, value] : {std::pair(kHasRevisionBit, &order.revision),
                                     {kHasOwnershipIdBit, &order.ownership_id},
                                     {kHasZoneGenerationBit, &order.zone_generation}}) {
      *value = 0;
      if ((scope_byte & bit) != 0) {
        read(*value);
        check_condition(*value != 0);
      }
    }
  }

  void read(EncodedDirection& encoded) {
    const auto byte = read_value<std::uint8_t>();
    encoded = {static_cast<Direction>(byte % EncodedDirection::kIsStartingBit),
               byte >= EncodedDirection::kHasCoresBit,
               (byte & EncodedDirection::kHasRisingCurrentBit) != 0,
               (byte & EncodedDirection::kHasBreakerDigestBit) != 0,
               {(byte & EncodedDirection::kHasFailureTimerBit) != 0, (byte & EncodedDirection::kIsStartingBit) != 0}};
    encoded.monitor_state.is_from_trip_input =
        encoded.has_breaker_digest && std::exchange(encoded.has_rising_current, false);
    if (encoded.direction != EncodedDirection::kHasSamples) {
      check_enumerator(encoded.direction);
    }
  }

  void read(EncodedSamples& encoded) {
    const auto byte = read_value<std::uint8_t>();
    encoded.direction = static_cast<Direction>(byte % EncodedSamples::kExponentFactor);
    check_enumerator(encoded.direction);
    encoded.samples.exponent = byte / EncodedSamples::kExponentFactor;
    read(encoded.samples.latest);
    read(encoded.samples.earlier);
  }

  void read(MarkedDuration& duration) {
    duration = {};
    if (starts_with(MarkedDuration::kMarker)) {
      read_value<std::uint8_t>();
      read(duration.value);
      check_condition(duration.value != Duration{});
    }
  }

  void read(std::complex<double>& value) { read_bytes(&value, sizeof value); }

  template <class T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_value<bool>()) {
      read(value.emplace());
    }
  }

  template <class... Types>
  void read(std::variant<Types...>& value) {
    const auto type_code = read_value<std::uint8_t>();
    check_condition((read_alternative<Types>(type_code, value) || ...));
  }

  template <class T>
  T read_value() {
    T value{};
    read(value);
    return value;
  }

 private:
  friend class CompactDecoder<Decoder>;

  template <class T>
  void check_enumerator(T value) {
    bool is_enumerator = false;
    for_each_enumerator<T>([&](T enumerator) { is_enumerator |= enumerator == value; });
    check_condition(is_enumerator);
  }

  bool check_condition(bool condition) {
    if (!condition) {
      is_valid_ = false;
      bytes_ = {};
    }
    return condition;
  }

  void read_bytes(void* data, std::size_t size) {
    if (size > 0 && check_condition(size <= bytes_.size())) {
      std::memcpy(data, bytes_.data(), size);
      bytes_ = bytes_.subspan(size);
    }
  }

  template <class T>
  void read_items(T* items, std::size_t count) {
    if constexpr (std::is_integral_v<T> && !std::is_same_v<T, bool>) {
      read_bytes(items, count * sizeof(T));
    } else {
      for (T& item : std::span(items, count)) {
        read(item);
      }
    }
  }

  template <class T, class Variant>
  bool read_alternative(std::uint8_t type_code, Variant& value) {
    if (type_code != T::kTypeCode) {
      return false;
    }
    // Reusing the held alternative avoids zeroing its inline storage for each message.
    read(std::holds_alternative<T>(value) ? std::get<T>(value) : value.template emplace<T>());
    return true;
  }

  ByteSpan bytes_;
  bool is_valid_ = true;
};

}  // namespace wabp
