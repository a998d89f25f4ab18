#include "platform/adapters/iec61850/goose_trip_driver.hpp"

#include <netinet/ether.h>
#include <bit>

#include "platform/adapters/iec61850/goose.hpp"
#include "platform/adapters/phasor/station_names.hpp"

namespace wabp {
namespace {

// With these limits a frame fits a FrameBuffer.
constexpr std::size_t kMaxReferenceLength = 129;
constexpr std::size_t kMaxEntryCount = 256;
/// Keeps a subscriber from timing out on the scheduling delay of a fast retransmission.
constexpr Duration kMinTimeAllowedToLive = 50ms;
constexpr Duration kLinkProbeInterval = 200ms;

template <class Number>
void check_range(std::string_view key, Number value, std::type_identity_t<Number> minimum,
                 std::type_identity_t<Number> maximum) {
  if (value < minimum || value > maximum) {
    throw InputError(fmt::format("equipment: goose_trips: {} is {}; expected {} to {}", key, value, minimum, maximum));
  }
}

EthernetHeader make_header(const GooseTripConfig& config, const MacAddress& source) {
  // SCL files separate the bytes with hyphens.
  std::string text = config.destination;
  std::ranges::replace(text, '-', ':');
  ether_addr destination{};
  if (::ether_aton_r(text.c_str(), &destination) == nullptr) {
    throw InputError(fmt::format(R"(equipment: destination = "{}": expected a MAC address)", config.destination));
  }
  EthernetHeader header{.destination = std::bit_cast<MacAddress>(destination), .source = source, .appid = config.appid};
  if (config.vlan_id) {
    check_range("vlan_id", *config.vlan_id, 0, 4094);
    check_range("vlan_priority", config.vlan_priority, 0, 7);
    header.vlan_tci = config.vlan_priority << 13U | *config.vlan_id;
  }
  return header;
}

std::string get_test_gocb_ref(const GooseTripConfig& config) {
  constexpr std::string_view kSuffix = "Test";
  std::string reference =
      config.test_gocb_ref.value_or(config.gocb_ref.substr(0, kMaxReferenceLength - kSuffix.size()).append(kSuffix));
  check_range("the length of test_gocb_ref", reference.size(), 1, kMaxReferenceLength);
  if (reference == config.gocb_ref) {
    throw InputError(fmt::format(R"(equipment: goose_trips: test_gocb_ref = "{}" equals gocb_ref; expected another )"
                                 "control block",
                                 reference));
  }
  return reference;
}

/// A breaker that is missing from the data set could never be tripped.
std::vector<std::optional<TerminalId>> list_breakers(const SubstationConfig& substation,
                                                     const std::vector<std::string>& names) {
  std::vector<std::optional<TerminalId>> breakers(names.size());
  std::ranges::transform(names, breakers.begin(), [&](const std::string& name) -> std::optional<TerminalId> {
    if (name.starts_with(GooseTripConfig::kSparePrefix)) {
      return std::nullopt;
    }
    return substation.terminals[find_wired_terminal(substation, name, "terminals")].id;
  });
  for (const TerminalConfig& terminal : substation.terminals) {
    if (terminal.opposite_of) {
      continue;
    }
    if (names.empty()) {
      breakers.push_back(terminal.id);
    } else if (std::ranges::count(breakers, terminal.id) == 0) {
      throw InputError(fmt::format(R"(equipment: goose_trips: terminals lacks "{}"; append it)", terminal.name));
    }
  }
  check_range("the number of terminals", breakers.size(), 1, kMaxEntryCount);
  return breakers;
}

}  // namespace

GooseTripDriver::GooseTripDriver(const SubstationConfig& substation, GooseTripConfig config, const MacAddress& source,
                                 FrameSender send_frame, ClockReader read_clock, LinkProbe probe_link)
    : config_(std::move(config)),
      send_frame_(std::move(send_frame)),
      read_clock_(std::move(read_clock)),
      probe_link_(std::move(probe_link)),
      breakers_(list_breakers(substation, config_.terminals)),
      trips_{.header = make_header(config_, source),
             .gocb_ref = config_.gocb_ref,
             .go_id = config_.go_id.empty() ? config_.gocb_ref : config_.go_id,
             .dat_set = config_.dat_set,
             .pulse_ends = std::vector(breakers_.size(), kNoDeadline)},
      tests_(trips_),
      lockouts_(trips_) {
  tests_.header.is_simulated = true;
  tests_.header.appid = config_.test_appid.value_or(config_.appid);
  tests_.gocb_ref = tests_.go_id = get_test_gocb_ref(config_);
  tests_.next_send_at = kNoDeadline;
  lockouts_.next_send_at = kNoDeadline;
  if (config_.lockout_gocb_ref) {
    lockouts_.header.appid = config_.lockout_appid.value_or(config_.appid);
    lockouts_.gocb_ref = lockouts_.go_id = *config_.lockout_gocb_ref;
    lockouts_.dat_set = config_.lockout_dat_set.value_or(config_.dat_set + "Lockout");
    check_range("the length of lockout_gocb_ref", lockouts_.gocb_ref.size(), 1, kMaxReferenceLength);
    check_range("the length of lockout_dat_set", lockouts_.dat_set.size(), 1, kMaxReferenceLength);
    if (lockouts_.gocb_ref == trips_.gocb_ref || lockouts_.gocb_ref == tests_.gocb_ref) {
      throw InputError(
          fmt::format(R"(equipment: goose_trips: lockout_gocb_ref = "{}" is in use; expected another control block)",
                      lockouts_.gocb_ref));
    }
  } else if (config_.lockout_dat_set || config_.lockout_appid) {
    throw InputError("equipment: goose_trips: lockout_dat_set and lockout_appid require lockout_gocb_ref");
  }
  check_range("the length of gocb_ref", config_.gocb_ref.size(), 1, kMaxReferenceLength);
  check_range("the length of dat_set", config_.dat_set.size(), 1, kMaxReferenceLength);
  check_range("the length of go_id", config_.go_id.size(), 0, kMaxReferenceLength);
  check_range("pulse_ms", to_milliseconds(config_.pulse), 10, 60'000);
  check_range("max_interval_ms", to_milliseconds(config_.max_interval), 1, 60'000);
  check_range("min_interval_ms", to_milliseconds(config_.min_interval), 1, to_milliseconds(config_.max_interval));
}

void GooseTripDriver::trip_breaker(TerminalId breaker, Timestamp /*now*/) { start_pulse(trips_, breaker); }

void GooseTripDriver::test_breaker(TerminalId breaker, Timestamp /*now*/) {
  if (config_.sends_test_frames) {
    start_pulse(tests_, breaker);
  }
}

void GooseTripDriver::set_lockout(TerminalId breaker, bool is_locked_out) {
  const Duration pulse_end = is_locked_out ? kLatched : kNoDeadline;
  for (std::size_t index = 0; has_lockout_output() && index < breakers_.size(); ++index) {
    if (breakers_[index] == breaker) {
      has_lockout_changed_ |=
          std::exchange(lockouts_.pulse_ends[index], pulse_end) != pulse_end || lockouts_.next_send_at == kNoDeadline;
    }
  }
}

void GooseTripDriver::resume_after(std::uint32_t st_num) {
  trips_.st_num = lockouts_.st_num = st_num;
  publish_change(trips_, read_clock_());
}

void GooseTripDriver::start_pulse(Stream& stream, TerminalId breaker) {
  const ClockReading clock = read_clock_();
  bool has_changed = stream.expire_pulses(clock.monotonic);
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    if (breakers_[index] == breaker) {
      has_changed |= std::exchange(stream.pulse_ends[index], clock.monotonic + config_.pulse) == kNoDeadline;
    }
  }
  if (has_changed) {
    publish_change(stream, clock);
  } else if (has_failed_output_) {
    publish_state(stream, clock);
  }
}

void GooseTripDriver::set_send_deadline(TerminalId breaker, Timestamp deadline) {
  const ClockReading clock = read_clock_();
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    if (breakers_[index] == breaker && trips_.pulse_ends[index] != trips_.sent_pulse_ends[index]) {
      trips_.send_deadlines[index] = clock.monotonic + (deadline - clock.time);
    }
  }
}

bool GooseTripDriver::has_sent_trip(TerminalId breaker) const {
  const std::size_t index = std::ranges::find(breakers_, breaker) - breakers_.begin();
  return index < breakers_.size() && trips_.pulse_ends[index] != kNoDeadline &&
         trips_.pulse_ends[index] == trips_.sent_pulse_ends[index];
}

bool GooseTripDriver::Stream::expire_pulses(Duration monotonic_time) {
  bool has_changed = false;
  for (std::size_t index = 0; index < pulse_ends.size(); ++index) {
    Duration end = pulse_ends[index];
    if (send_deadlines[index] < monotonic_time) {
      send_deadlines[index] = kNoDeadline;
      end = sent_pulse_ends[index];
    }
    end = end <= monotonic_time ? kNoDeadline : end;
    has_changed |= std::exchange(pulse_ends[index], end) != kNoDeadline && end == kNoDeadline;
  }
  return has_changed;
}

void GooseTripDriver::process_events(Timestamp /*now*/) {
  const ClockReading clock = read_clock_();
  if (trips_.st_num == 0) {
    publish_change(trips_, clock);
  }
  if (std::exchange(has_lockout_changed_, false)) {
    publish_change(lockouts_, clock);
  }
  for (Stream* stream : {&trips_, &tests_, &lockouts_}) {
    if (stream->expire_pulses(clock.monotonic)) {
      publish_change(*stream, clock);
    } else if (stream->next_send_at <= clock.monotonic) {
      publish_state(*stream, clock);
    }
  }
  if (next_link_probe_at_ <= clock.monotonic) {
    next_link_probe_at_ = clock.monotonic + kLinkProbeInterval;
    // An early repetition updates `has_failed_output_`, and ends the subscribers' timeout after a repair.
    if (probe_link_() == has_failed_output_) {
      publish_state(trips_, clock);
    }
  }
}

Timestamp GooseTripDriver::get_next_deadline() const {
  const Duration deadline = std::min({trips_.next_send_at, trips_.get_first_pulse_end(), tests_.next_send_at,
                                      tests_.get_first_pulse_end(), lockouts_.next_send_at, next_link_probe_at_});
  const ClockReading clock = read_clock_();
  // The event loop compares the result with a time that it has read before this call.
  return has_lockout_changed_ ? Timestamp{} : clock.time + (deadline - clock.monotonic);
}

void GooseTripDriver::publish_change(Stream& stream, const ClockReading& clock) {
  stream.changed_at = clock.time;
  stream.st_num = increment_goose_counter(stream.st_num);
  stream.sq_num = 0;
  stream.interval = config_.min_interval;
  publish_state(stream, clock);
}

void GooseTripDriver::publish_state(Stream& stream, const ClockReading& clock) {
  FrameBuffer all_data;
  for (const Duration pulse_end : stream.pulse_ends) {
    append_unsigned(all_data, kBooleanDataTag, pulse_end != kNoDeadline);
  }
  const Duration time_allowed_to_live = std::max(2 * stream.interval, kMinTimeAllowedToLive);
  const FrameBuffer apdu =
      encode_goose({.gocb_ref = stream.gocb_ref,
                    .time_allowed_to_live_ms = static_cast<std::uint32_t>(time_allowed_to_live / 1ms),
                    .dat_set = stream.dat_set,
                    .go_id = stream.go_id,
                    .t = stream.changed_at,
                    .st_num = stream.st_num,
                    .sq_num = stream.sq_num,
                    .simulation = stream.header.is_simulated,
                    .conf_rev = config_.conf_rev,
                    .num_dat_set_entries = static_cast<std::uint32_t>(breakers_.size()),
                    .all_data = as_span(all_data),
                    .is_clock_synchronized = is_clock_good_});
  has_failed_output_ = !send_frame_(as_span(encode_ethernet_frame({stream.header, as_span(apdu)})));
  if (!has_failed_output_) {
    stream.sent_pulse_ends = stream.pulse_ends;
    std::ranges::fill(stream.send_deadlines, kNoDeadline);
  }

  const bool has_test_ended = stream.header.is_simulated && stream.interval == config_.max_interval &&
                              stream.get_first_pulse_end() == kNoDeadline;
  stream.next_send_at = has_test_ended ? kNoDeadline : clock.monotonic + stream.interval;
  stream.sq_num = increment_goose_counter(stream.sq_num);
  stream.interval = std::min(2 * stream.interval, config_.max_interval);
}

}  // namespace wabp
