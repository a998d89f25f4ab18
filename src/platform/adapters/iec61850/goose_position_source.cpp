#include "platform/adapters/iec61850/goose_position_source.hpp"

#include <utility>

#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/adapters/phasor/station_names.hpp"

namespace wabp {
namespace {

constexpr unsigned kPositionIntermediate = 0b00;
constexpr unsigned kPositionOff = 0b01;
constexpr unsigned kPositionOn = 0b10;
constexpr unsigned kPositionBad = 0b11;
/// The poles of a breaker differ for a whole single-pole dead time.
constexpr Duration kBreakerTravelTimeout = 2s;
constexpr Duration kDisconnectorTravelTimeout = 15s;
/// Validity, the eight details, source (substituted), test and operatorBlocked. All are 0 in a good quality.
constexpr std::uint16_t kQualityMask = 0xFFF8;

// A bit string's content starts with the number of its unused bits.
bool is_double_point(const BerElement& entry) { return entry.tag == kBitStringDataTag && entry.content.size() == 2; }
bool is_quality(const BerElement& entry) { return entry.tag == kBitStringDataTag && entry.content.size() == 3; }

bool has_good_quality(const GoosePdu& pdu, const GoosePositionInput& input) {
  const BerElement entry = get_goose_entry(pdu, input.quality_index.value_or(input.entry_index + 1));
  return is_quality(entry) ? (load_big_endian<std::uint16_t>(entry.content, 1) & kQualityMask) == 0
                           : !input.quality_index;
}

/// Returns a double-point value.
unsigned decode_position(const GoosePdu& pdu, const GoosePositionInput& input) {
  if (pdu.nds_com || pdu.conf_rev != input.conf_rev.value_or(pdu.conf_rev) || !has_good_quality(pdu, input)) {
    return kPositionBad;
  }
  const BerElement entry = get_goose_entry(pdu, input.entry_index);
  if (entry.tag == kBooleanDataTag && entry.content.size() == 1) {
    return entry.content[0] == 0 ? kPositionOff : kPositionOn;
  }
  return is_double_point(entry) ? entry.content[1] >> 6U : kPositionBad;
}

bool is_later_counter(std::uint32_t counter, std::uint32_t previous) {
  return static_cast<std::int32_t>(counter - previous) > 0;
}

std::vector<std::uint8_t> find_disconnector_masks(const SubstationConfig& substation, const GoosePositionInput& input) {
  if (!input.terminal.empty()) {
    throw InputError(
        fmt::format(R"(equipment: an input has terminal = "{}" and disconnector = "{}"; expected one of them)",
                    input.terminal, *input.disconnector));
  }
  std::vector<std::uint8_t> masks;
  std::vector<DisconnectorConfig> known;
  for (const TerminalConfig& terminal : substation.terminals) {
    const auto disconnectors = terminal.disconnectors.value_or(std::vector<DisconnectorConfig>{});
    const auto match = std::ranges::find(disconnectors, *input.disconnector, &DisconnectorConfig::name);
    masks.push_back(match == disconnectors.end() ? 0 : 1U << (match - disconnectors.begin()));
    std::ranges::copy_if(disconnectors, std::back_inserter(known), [&](const DisconnectorConfig& disconnector) {
      return std::ranges::count(known, disconnector.name, &DisconnectorConfig::name) == 0;
    });
  }
  find_name_index(known, *input.disconnector, "disconnector");
  return masks;
}

/// Throws unless each breaker of `trip_inputs` has enough of them, each with its own data set entry.
void check_trip_input_redundancy(const std::vector<GoosePositionInput>& trip_inputs) {
  for (const GoosePositionInput& input : trip_inputs) {
    const auto count = std::ranges::count(trip_inputs, input.terminal, &GoosePositionInput::terminal);
    if (std::cmp_less(count, TripInputs::kMinCount)) {
      throw InputError(fmt::format(R"(equipment: terminal "{}" has {} of trip_inputs; expected at least {}, or none)",
                                   input.terminal, count, TripInputs::kMinCount));
    }
    const auto is_same_input = [&](const GoosePositionInput& other) {
      return other.terminal == input.terminal && other.gocb_ref == input.gocb_ref &&
             other.entry_index == input.entry_index;
    };
    if (std::ranges::count_if(trip_inputs, is_same_input) > 1) {
      throw InputError(fmt::format(
          R"(equipment: terminal "{}" has two trip_inputs with gocb_ref = "{}" and entry_index = {}; expected separate signals)",
          input.terminal, input.gocb_ref, input.entry_index));
    }
  }
}

}  // namespace

bool GoosePositionSource::Subscription::is_expired(Timestamp now) const {
  return now > expires_at || now < received_at;
}

bool GoosePositionSource::Subscription::is_newer(const GoosePdu& pdu) const {
  // A later change time with a lower stNum is a restart of the publisher.
  return pdu.t > changed_at ||
         (pdu.st_num == st_num ? is_later_counter(pdu.sq_num, sq_num) : is_later_counter(pdu.st_num, st_num));
}

void GoosePositionSource::Subscription::update_position(const GoosePdu& pdu) {
  const std::size_t digest = compute_layout_digest(pdu);
  const bool has_expected_type = trip_input_mask == 0 || get_goose_entry(pdu, input.entry_index).tag == kBooleanDataTag;
  const unsigned position =
      has_expected_type && layout_digest.value_or(digest) == digest ? decode_position(pdu, input) : kPositionBad;
  const bool is_usable = position == kPositionOff || position == kPositionOn;
  const std::optional<bool> previous =
      std::exchange(is_open, is_usable ? std::optional(position == kPositionOff) : std::nullopt);
  if (position != kPositionIntermediate) {
    travel_deadline = {};
  } else if (previous.has_value()) {
    travel_deadline = received_at + (input.disconnector ? kDisconnectorTravelTimeout : kBreakerTravelTimeout);
  }
  if (previous != is_open) {
    queue_change(received_at);
  }
  if (is_open.has_value()) {
    layout_digest = digest;
  }
}

void GoosePositionSource::Subscription::queue_change(Timestamp time) {
  if (pending_changes.size() == pending_changes.capacity()) {
    // The value of a chattering input is unknown until the oldest change that is kept.
    pending_changes.erase(pending_changes.begin());
    is_open_at_tick.reset();
  }
  pending_changes.push_back({time, is_open});
}

void GoosePositionSource::Subscription::expire_value(Timestamp now) {
  travel_deadline = {};
  const bool had_value = std::exchange(is_open, std::nullopt).has_value();
  if (now < received_at) {
    is_open_at_tick.reset();
    pending_changes.clear();
  } else if (had_value) {
    queue_change(expires_at + 1ns);
  }
}

std::uint64_t GoosePositionSource::Subscription::compute_signal_digest() const {
  const auto format_optional = [](const auto& value) { return value ? std::to_string(*value) : ""; };
  return std::hash<std::string>()(fmt::format("{} {} {} {} {}", input.gocb_ref, input.entry_index,
                                              format_optional(input.quality_index), format_optional(input.conf_rev),
                                              trip_input_mask != 0));
}

std::optional<bool> GoosePositionSource::Subscription::find_value(Tick tick, Timestamp now) const {
  if (restored && tick < first_received_at) {
    return restored->is_expired(tick, now) ? std::nullopt : std::optional(restored->is_open);
  }
  return tick > expires_at || now < received_at ? std::nullopt : is_open_at_tick;
}

void GoosePositionSource::Subscription::apply_changes(Tick tick) {
  while (!pending_changes.empty() && pending_changes.front().received_at <= tick) {
    is_open_at_tick = pending_changes.front().is_open;
    pending_changes.erase(pending_changes.begin());
  }
}

GoosePositionSource::GoosePositionSource(const SubstationConfig& substation,
                                         const std::vector<GoosePositionInput>& inputs,
                                         std::shared_ptr<MeasurementSource> source,
                                         const std::vector<GoosePositionInput>& trip_inputs)
    : source_(std::move(source)) {
  for (const GoosePositionInput& input : inputs) {
    if (input.disconnector) {
      subscriptions_.push_back({input, 0, find_disconnector_masks(substation, input)});
    } else {
      subscriptions_.push_back({input, find_wired_terminal(substation, input.terminal, "terminal")});
    }
  }
  std::vector<std::size_t> trip_input_counts(substation.terminals.size());
  for (const GoosePositionInput& input : trip_inputs) {
    if (input.disconnector) {
      throw InputError(
          fmt::format(R"(equipment: a trip input has disconnector = "{}"; expected terminal)", *input.disconnector));
    }
    const std::size_t index = find_wired_terminal(substation, input.terminal, "terminal");
    if (trip_input_counts[index] == TripInputs::kMaxCount) {
      throw InputError(fmt::format(R"(equipment: terminal "{}" has more than {} trip_inputs)", input.terminal,
                                   TripInputs::kMaxCount));
    }
    subscriptions_.push_back({input, index, {}, static_cast<std::uint8_t>(1U << trip_input_counts[index]++)});
  }
  check_trip_input_redundancy(trip_inputs);
  measurement_.buses.reserve(substation.buses.size());
  measurement_.terminals.reserve(substation.terminals.size());
}

void GoosePositionSource::on_frame(ByteSpan frame, Timestamp received_at) {
  const std::optional<EthernetFrame> decoded = decode_ethernet_frame(frame, EtherType::goose);
  const std::optional<GoosePdu> pdu = decoded ? decode_goose(decoded->apdu) : std::nullopt;
  if (!pdu || pdu->simulation || decoded->header.is_simulated) {
    return;
  }
  for (Subscription& subscription : subscriptions_) {
    if (pdu->gocb_ref == subscription.input.gocb_ref &&
        (subscription.is_expired(received_at) || subscription.is_newer(*pdu))) {
      if (subscription.is_expired(received_at)) {
        subscription.expire_value(received_at);
      }
      subscription.first_received_at = std::min(subscription.first_received_at, received_at);
      subscription.received_at = received_at;
      subscription.expires_at = received_at + pdu->time_allowed_to_live_ms * 1ms;
      subscription.changed_at = pdu->t;
      subscription.st_num = pdu->st_num;
      subscription.sq_num = pdu->sq_num;
      subscription.update_position(*pdu);
    }
  }
}

const Measurement* GoosePositionSource::read_measurement(Timestamp now) {
  const Measurement* measurement = source_->read_measurement(now);
  if (measurement == nullptr) {
    return nullptr;
  }
  measurement_ = *measurement;
  for (Subscription& subscription : subscriptions_) {
    subscription.apply_changes(measurement_.tick);
    write_input(subscription, subscription.find_value(measurement_.tick, now), measurement_);
  }
  return &measurement_;
}

void GoosePositionSource::write_input(const Subscription& subscription, std::optional<bool> is_open,
                                      Measurement& measurement) {
  const auto set_bits = [](std::uint8_t& bits, std::uint8_t mask, bool value) {
    bits = value ? bits | mask : bits & ~mask;
  };
  if (const std::uint8_t mask = subscription.trip_input_mask; mask != 0) {
    TripInputs& inputs = measurement.terminals[subscription.terminal_index].trip_inputs;
    inputs.configured |= mask;
    set_bits(inputs.valid, mask, is_open.has_value());
    set_bits(inputs.asserted, mask, is_open == false);
    return;
  }
  for (std::size_t index = 0; index < subscription.disconnector_masks.size(); ++index) {
    TerminalMeasurement& terminal = measurement.terminals[index];
    set_bits(terminal.open_disconnectors, subscription.disconnector_masks[index], is_open == true);
    set_bits(terminal.unknown_disconnectors, subscription.disconnector_masks[index], !is_open.has_value());
  }
  if (!subscription.input.disconnector) {
    TerminalMeasurement& terminal = measurement.terminals[subscription.terminal_index];
    terminal.has_position = is_open.has_value();
    terminal.is_breaker_closed = is_open != true;
  }
}

bool GoosePositionSource::has_failed_input(Timestamp now) const {
  return source_->has_failed_input(now) || std::ranges::any_of(subscriptions_, [&](const Subscription& subscription) {
           if (subscription.restored && subscription.first_received_at == kNever) {
             return subscription.restored->is_expired(now, now);
           }
           return subscription.is_expired(now) ||
                  (!subscription.is_open.has_value() && now > subscription.travel_deadline);
         });
}

std::vector<InputState> GoosePositionSource::make_snapshot() const {
  std::vector<InputState> states;
  for (const Subscription& subscription : subscriptions_) {
    if (subscription.restored && subscription.first_received_at == kNever) {
      states.push_back(*subscription.restored);
    } else if (subscription.is_open_at_tick.has_value()) {
      // The replacement has received the pending changes too, unless the measurement source is silent.
      const auto& changes = subscription.pending_changes;
      states.push_back({subscription.compute_signal_digest(), *subscription.is_open_at_tick, subscription.received_at,
                        changes.empty() ? subscription.expires_at : changes.front().received_at});
    }
  }
  return states;
}

void GoosePositionSource::restore_snapshot(std::span<const InputState> states) {
  for (Subscription& subscription : subscriptions_) {
    if (const auto state = std::ranges::find(states, subscription.compute_signal_digest(), &InputState::signal_digest);
        state != states.end()) {
      subscription.restored = *state;
    }
  }
}

}  // namespace wabp
