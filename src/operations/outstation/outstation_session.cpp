#include "operations/outstation/outstation_session.hpp"

#include <fmt/core.h>

namespace wabp {
namespace {

constexpr std::uint8_t kStartByte = 0x68;
/// The start byte and the length.
constexpr std::size_t kPrefixSize = 2;
constexpr std::size_t kControlFieldSize = 4;
constexpr std::uint16_t kSequenceMask = 0x7FFF;

/// The first byte of the control field of each frame without data.
constexpr std::uint8_t kSupervisory = 0x01;
constexpr std::uint8_t kStartActivation = 0x07;
constexpr std::uint8_t kStartConfirmation = 0x0B;
constexpr std::uint8_t kStopActivation = 0x13;
constexpr std::uint8_t kStopConfirmation = 0x23;
constexpr std::uint8_t kTestActivation = 0x43;
constexpr std::uint8_t kTestConfirmation = 0x83;

constexpr std::uint16_t kBroadcastAddress = 0xFFFF;
/// The object of a station interrogation: the address 0 and the qualifier 20.
constexpr std::array<std::uint8_t, 4> kStationInterrogation{0, 0, 0, 20};

void append_frame(ByteVector& output, std::uint16_t first_word, std::uint16_t receive_number = 0, ByteSpan asdu = {}) {
  append_encoded(output, kStartByte, static_cast<std::uint8_t>(kControlFieldSize + asdu.size()), first_word,
                 static_cast<std::uint16_t>(receive_number << 1U));
  output.insert(output.end(), asdu.begin(), asdu.end());
}

/// Returns nullopt for an interrogation that is addressed to the outstation.
std::optional<TransmissionCause> find_rejection_cause(const AsduHeader& header, ByteSpan objects,
                                                      std::uint16_t common_address) {
  if (header.type != TypeId::interrogation) {
    return TransmissionCause::unknown_type;
  }
  if (header.object_count != 1 || objects.size() != kStationInterrogation.size()) {
    throw SessionError(fmt::format("an interrogation has {} objects in {} bytes", header.object_count, objects.size()));
  }
  if (header.cause != TransmissionCause::activation || header.is_negative) {
    return TransmissionCause::unknown_cause;
  }
  if (header.common_address != common_address && header.common_address != kBroadcastAddress) {
    return TransmissionCause::unknown_common_address;
  }
  if ((objects[0] | objects[1] | objects[2]) != 0) {
    return TransmissionCause::unknown_object_address;
  }
  return std::nullopt;
}

}  // namespace

OutstationSession::OutstationSession(const PointTable& points, std::uint16_t common_address,
                                     std::uint64_t& acknowledged_event_count, Duration now)
    : points_(points),
      common_address_(common_address),
      acknowledged_event_count_(acknowledged_event_count),
      last_received_at_(now) {}

void OutstationSession::on_bytes(ByteSpan bytes, Duration now, ByteVector& output) {
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  ByteSpan rest = input_;
  while (rest.size() >= kPrefixSize) {
    const std::size_t length = rest[1];
    if (rest[0] != kStartByte || length < kControlFieldSize || length > kControlFieldSize + kMaxAsduSize) {
      throw SessionError(fmt::format("a frame starts with {:#04x} and the length {}", rest[0], length));
    }
    if (rest.size() < kPrefixSize + length) {
      break;
    }
    last_received_at_ = now;
    on_frame(rest.subspan(kPrefixSize, length), output);
    rest = rest.subspan(kPrefixSize + length);
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(rest));
}

void OutstationSession::on_frame(ByteSpan frame, ByteVector& output) {
  Decoder decoder(frame);
  const auto first_word = decoder.read_value<std::uint16_t>();
  const auto second_word = decoder.read_value<std::uint16_t>();
  const ByteSpan asdu = frame.subspan(kControlFieldSize);
  const bool has_data = (first_word & 1U) == 0;
  const bool is_unnumbered = !has_data && first_word != kSupervisory;
  if (has_data ? asdu.size() < kAsduHeaderSize + kObjectAddressSize
               : !asdu.empty() || (is_unnumbered && (first_word > UINT8_MAX || second_word != 0))) {
    throw SessionError(fmt::format("a frame with the control field {:04x} {:04x} has {} bytes of data", first_word,
                                   second_word, asdu.size()));
  }
  if (is_unnumbered) {
    on_control_function(first_word, output);
    return;
  }
  if (state_ == State::stopped || (has_data && state_ == State::stopping)) {
    throw SessionError("a numbered frame arrived without STARTDT");
  }
  on_acknowledgement(second_word >> 1U);
  if (has_data) {
    if (first_word >> 1U != receive_number_) {
      throw SessionError(
          fmt::format("expected the send sequence number {}, got {}", receive_number_, first_word >> 1U));
    }
    receive_number_ = (receive_number_ + 1U) & kSequenceMask;
    on_asdu(asdu);
  }
}

void OutstationSession::on_control_function(std::uint8_t function, ByteVector& output) {
  switch (function) {
    case kStartActivation:
      append_frame(output, kStartConfirmation);
      start_transfer();
      break;
    case kStopActivation:
      state_ = State::stopping;
      replies_.clear();
      interrogation_.reset();
      break;
    case kTestActivation:
      append_frame(output, kTestConfirmation);
      break;
    case kTestConfirmation:
      test_sent_at_.reset();
      break;
    default:
      throw SessionError(fmt::format("the control function {:#04x} is not a client's", function));
  }
}

void OutstationSession::start_transfer() {
  if (std::exchange(state_, State::started) == State::started) {
    return;
  }
  next_event_number_ = std::max(next_event_number_, acknowledged_event_count_);
  if (next_event_number_ < points_.get_first_event_number()) {
    next_event_number_ = points_.get_first_event_number();
    ByteVector& asdu = replies_.emplace_back(encode_asdu({.type = TypeId::single_point_with_time,
                                                          .object_count = 2,
                                                          .cause = TransmissionCause::spontaneous,
                                                          .common_address = common_address_}));
    for (const bool is_on : {true, false}) {
      append_event(asdu, {{get_address(AreaSignal::events_lost), is_on}, points_.get_time_tag()});
    }
  }
}

void OutstationSession::on_acknowledgement(std::uint16_t receive_number) {
  const std::size_t remaining_count = (send_number_ - receive_number) & kSequenceMask;
  if (remaining_count > unacknowledged_frames_.size()) {
    throw SessionError(fmt::format("the receive sequence number {} acknowledges no frame; the next is {}",
                                   receive_number, send_number_));
  }
  for (; unacknowledged_frames_.size() > remaining_count; unacknowledged_frames_.pop_front()) {
    acknowledged_event_count_ = std::max(acknowledged_event_count_, unacknowledged_frames_.front().event_count);
  }
}

void OutstationSession::on_asdu(ByteSpan asdu) {
  if (replies_.size() == kMaxQueuedReplyCount) {
    throw SessionError(fmt::format("{} replies wait for acknowledgements", replies_.size()));
  }
  AsduHeader header = decode_asdu_header(asdu);
  const ByteSpan objects = asdu.subspan(kAsduHeaderSize);
  const std::optional<TransmissionCause> rejection = find_rejection_cause(header, objects, common_address_);
  header.cause = rejection.value_or(TransmissionCause::activation_confirmation);
  header.is_negative = rejection || interrogation_ || !std::ranges::equal(objects, kStationInterrogation);
  header.common_address = rejection ? header.common_address : common_address_;
  replies_.push_back(encode_asdu(header, objects));
  if (header.is_negative) {
    ++rejected_command_count_;
  } else {
    interrogation_ = {header};
  }
}

ByteVector OutstationSession::take_events() {
  if (next_event_number_ < points_.get_first_event_number()) {
    throw SessionError("the client has fallen behind the event buffer");
  }
  const auto count = static_cast<std::uint8_t>(
      std::min<std::uint64_t>(points_.get_event_count() - next_event_number_, kMaxEventsPerAsdu));
  ByteVector asdu = encode_asdu({.type = TypeId::single_point_with_time,
                                 .object_count = count,
                                 .cause = TransmissionCause::spontaneous,
                                 .common_address = common_address_});
  for (int index = 0; index < count; ++index) {
    append_event(asdu, points_.get_event(next_event_number_++));
  }
  return asdu;
}

ByteVector OutstationSession::take_interrogated_values() {
  AsduHeader header = interrogation_->request;
  const auto values = std::span(points_.get_values()).subspan(interrogation_->next_index);
  if (values.empty()) {
    interrogation_.reset();
    header.cause = TransmissionCause::activation_termination;
    return encode_asdu(header, kStationInterrogation);
  }
  header.type = TypeId::single_point;
  header.object_count = std::min(values.size(), kMaxValuesPerAsdu);
  header.cause = TransmissionCause::interrogated_by_station;
  ByteVector asdu = encode_asdu(header);
  for (const PointValue& value : values.first(header.object_count)) {
    append_value(asdu, value);
  }
  interrogation_->next_index += header.object_count;
  return asdu;
}

ByteVector OutstationSession::take_next_asdu() {
  if (!replies_.empty()) {
    ByteVector reply = std::move(replies_.front());
    replies_.pop_front();
    return reply;
  }
  // Events come first, so that none overwrites a newer interrogated value.
  if (next_event_number_ < points_.get_event_count()) {
    return take_events();
  }
  return interrogation_ ? take_interrogated_values() : ByteVector();
}

void OutstationSession::on_timer(Duration now, ByteVector& output) {
  if (!unacknowledged_frames_.empty() && now - unacknowledged_frames_.front().sent_at >= kAcknowledgementTimeout) {
    throw SessionError(fmt::format("a frame was not acknowledged within {} s", kAcknowledgementTimeout / 1s));
  }
  if (test_sent_at_ && now - *test_sent_at_ >= kAcknowledgementTimeout) {
    throw SessionError(fmt::format("TESTFR was not confirmed within {} s", kAcknowledgementTimeout / 1s));
  }
  while (is_started() && unacknowledged_frames_.size() < kMaxUnacknowledgedCount) {
    const ByteVector asdu = take_next_asdu();
    if (asdu.empty()) {
      break;
    }
    append_frame(output, send_number_ << 1U, acknowledged_receive_number_ = receive_number_, asdu);
    send_number_ = (send_number_ + 1U) & kSequenceMask;
    unacknowledged_frames_.push_back({now, next_event_number_});
  }
  if (std::exchange(acknowledged_receive_number_, receive_number_) != receive_number_) {
    append_frame(output, kSupervisory, receive_number_);
  }
  if (state_ == State::stopping && unacknowledged_frames_.empty()) {
    state_ = State::stopped;
    append_frame(output, kStopConfirmation);
  }
  if (!test_sent_at_ && now - last_received_at_ >= kIdleTimeout) {
    test_sent_at_ = now;
    append_frame(output, kTestActivation);
  }
}

}  // namespace wabp
