#pragma once

#include <optional>
#include <variant>

#include "common/core/alarm.hpp"
#include "common/core/config.hpp"
#include "common/core/core_report.hpp"
#include "common/core/decision.hpp"
#include "common/core/log_entry.hpp"
#include "common/core/node.hpp"
#include "common/wire/authority_messages.hpp"
#include "common/wire/clock_messages.hpp"
#include "common/wire/dead_station_messages.hpp"
#include "common/wire/epoch_knowledge.hpp"
#include "common/wire/list_page.hpp"
#include "common/wire/record_block.hpp"

namespace wabp {

// Type codes 1 to 31.

inline constexpr std::size_t kMaxFrameBlocks = 48;
inline constexpr std::size_t kMaxFrameTickCount = 2 * kMaxBlockTickCount;
inline constexpr Duration kHeartbeatInterval = 50ms;
/// No new refusal of a substation becomes final for this long, plus a command deadline, after it has sent a heartbeat
/// without Alarm::no_holder and without `has_recent_refusal`.
inline constexpr Duration kHeartbeatLifetime = 135ms;
inline constexpr Duration kRefusalNoticeLifetime = 35ms;
inline constexpr Duration kDryRunInterval = 100ms;
/// A zone is unprotected once a substation with one of its breakers has passed no dry run for this time.
inline constexpr Duration kDryRunLifetime = 400ms;

/// A busy master evaluates `urgent` frames first, because their records may decide a fault. A `sparse` frame has only
/// an idle tick of a stream, for a master that is overloaded or has lost frames.
BOOST_DEFINE_FIXED_ENUM_CLASS(FrameKind, std::uint8_t, routine, urgent, sparse)

/// Records of some or all of the sender's terminals, within the kMaxFrameTickCount ticks that end with `tick`.
struct Frame {
  static constexpr std::uint8_t kTypeCode = 1;
  Tick tick;
  /// The sender's current epoch for the receiver's area.
  Epoch epoch{};
  FrameKind kind = FrameKind::routine;
  StaticVector<RecordBlock, kMaxFrameBlocks> blocks;
};

/// From a master to a substation, which sends these records again as frames.
struct RecordRequest {
  static constexpr std::uint8_t kTypeCode = 13;
  /// A record that is older than this, relative to its substation's latest, could displace one in the master's store.
  static constexpr std::chrono::milliseconds kMaxAge = 60ms;
  Tick first_tick;
  Tick last_tick;
  StaticVector<TerminalId, kMaxFrameBlocks> terminals;
};

/// A decision with what its target substation needs to verify it.
struct ProvenDecision {
  Decision decision;
  Epoch epoch{};
  ConfigHash config_hash{};
  /// The receive time of the last required frame plus TimingSettings::command_deadline.
  Timestamp deadline;
  Tick evidence_tick;
  /// The blocks with the required records of other substations. The target takes its own records from its history.
  StaticVector<RecordBlock, kMaxRemoteTerminals> remote_blocks;
  /// The sender's orders. The target verifies and logs the decision, but is not commanded to trip any breaker in shadow
  /// mode, nor one whose index in Decision::breakers is a bit of `blocked_mask`.
  bool is_shadow = false;
  std::optional<std::array<std::uint8_t, (kMaxZoneBreakers + 7) / 8>> blocked_mask;

  void mark_blocked(std::size_t index) {
    (blocked_mask ? *blocked_mask : blocked_mask.emplace())[index / 8] |= 1U << index % 8;
  }
  bool commands_breaker(TerminalId breaker) const {
    const std::size_t index =
        std::find(decision.breakers.begin(), decision.breakers.end(), breaker) - decision.breakers.begin();
    return !is_shadow && index < decision.breakers.size() &&
           !(blocked_mask && ((*blocked_mask)[index / 8] >> index % 8 & 1U) != 0);
  }
};

/// From the holder. It is issued at the send time in the datagram's header.
struct Command {
  static constexpr std::uint8_t kTypeCode = 2;
  ProvenDecision content;
  EpochProof proof;
};

/// From a master without authority, under the epoch that it bids.
struct StagedDecision {
  static constexpr std::uint8_t kTypeCode = 3;
  ProvenDecision content;
  /// See EpochProof.
  SubstationProcessId receiver_process = 0;
};

/// From a substation to both masters. Each forwards it to its peer.
struct Acknowledgement {
  static constexpr std::uint8_t kTypeCode = 4;
  Window window;
  TargetResult result;
};

/// The blocks with the records of `tick` behind one of the sender's decisions, for its peer. Many blocks take several
/// messages.
struct ForwardedEvidence {
  static constexpr std::uint8_t kTypeCode = 5;
  Tick tick;
  StaticVector<RecordBlock, kMaxFrameBlocks> blocks;
};

/// From one end of a line or transformer to another, whose persistence interlock may need it.
struct FarEndRecord {
  static constexpr std::uint8_t kTypeCode = 20;
  Tick tick;
  /// Ends with `tick`, and has no tags.
  RecordBlock block;
};

/// From one end of a line or transformer to another, whose records it needs to prove a fault for a trip input.
struct FarEndRequest {
  static constexpr std::uint8_t kTypeCode = 21;
  ZoneId zone{};
};

/// A datagram from the sender to a substation, which the receiver passes on unchanged.
struct RelayRequest {
  static constexpr std::uint8_t kTypeCode = 6;
  /// Leaves room for the header, the type code, this list's length and the MAC.
  StaticVector<std::uint8_t, kMaxDatagramSize - 41> datagram;
};

/// A page of the low 32 bits of each zone's ConfigHash; see list_page.hpp.
using ZoneHashList = StaticVector<std::uint32_t, 96>;

using OpenEndList = StaticVector<TerminalId, kMaxZoneTerminals>;
using RecordingRequestList = StaticVector<Window, 32>;

/// Periodic, from each master to each substation.
struct MasterHeartbeat {
  static constexpr std::uint8_t kTypeCode = 7;
  bool holds_authority = false;
  bool is_clock_good = true;
  /// The sender is overloaded, so sparse frames replace a stream's periodic ones.
  bool requests_sparse_frames = false;
  /// The substation sends every tick before this one.
  Tick stream_until;
  /// The master received the substation's frames throughout this interval, and no report of a window inside it is
  /// missing from the master's disk, except those of decisions that the breaker logs hold.
  Tick reported_from;
  Tick reported_until;
  /// Recent minimum of receive time minus send time of the substation's datagrams.
  std::optional<Duration> inbound_delay;
  /// The sender's value of SubstationHeartbeat::zone_digests for the receiver.
  std::uint64_t zone_digest = 0;
  /// The zones in `zone_digest`, while the receiver reports other digests.
  ZoneHashList zone_hashes;
  /// How far the sender's epochs are ahead of its clock. Absent until it has trusted its clock and computed that.
  std::optional<Duration> epoch_lead;
  /// The receiver's ends of lines that are energized only from elsewhere. They cannot tell when their records decide.
  OpenEndList open_ends;
  /// The latest windows that the sender refused, or whose command was not accepted. Each is sent once.
  RecordingRequestList recording_requests;
  /// For each window of the receiver's zones that starts from this tick on, the sender has no report, or one that the
  /// receiver's own log holds.
  Tick no_report_from;
  /// The sender's ClockMonitor::get_holdover_error().
  std::uint16_t holdover_error_us = 0;
};

struct DatedBlock {
  Tick tick;
  RecordBlock block;
};

/// Stands for a command for each of the receiver's zones, and trips nothing. It follows a MasterHeartbeat in its
/// datagram, unless it is relayed too.
struct DryRun {
  static constexpr std::uint8_t kTypeCode = 11;
  /// Epoch{} unless the sender is the holder. The receiver then verifies only `blocks`.
  Epoch epoch{};
  /// Empty once the receiver has reported `epoch`.
  EpochProof proof;
  /// As in MasterHeartbeat. The hashes are also present while the sender does not hear the receiver.
  std::uint64_t zone_digest = 0;
  ZoneHashList zone_hashes;
  Timestamp deadline;
  /// The delays to the sender from the receiver and from the sender's peer, if their datagrams arrive.
  std::optional<Duration> frame_delay;
  std::optional<Duration> forwarding_delay;
  bool is_shadow = false;
  /// Otherwise the sender would command no breaker of the receiver.
  bool knows_orders = false;
  /// Recent blocks of other substations in the receiver's zones, in turn.
  StaticVector<DatedBlock, 8> blocks;
};

/// What a substation would answer to a command for one zone.
struct DryRunVerdict {
  Verdict verdict = Verdict::past_deadline;
  /// With Verdict::rule_not_satisfied: a terminal of the zone has no CT. Otherwise one of a bus has one core.
  bool has_unmetered_feeder = false;

  /// Returns whether the zone would trip if no block or shadow mode were in force.
  bool is_healthy() const { return verdict == Verdict::executed || is_inhibited(verdict); }
  bool operator==(const DryRunVerdict&) const = default;
};

/// A substation's verdicts on the holder's latest DryRun.
struct DryRunResult {
  struct Exception {
    ZoneId zone{};
    DryRunVerdict verdict;
  };

  /// The sender's current epoch.
  Epoch epoch{};
  Timestamp time;
  /// Of every zone that `exceptions` lacks.
  DryRunVerdict common_verdict;
  /// A page; see list_page.hpp.
  StaticVector<Exception, 64> exceptions;

  /// Returns nullopt if another page has the verdict.
  std::optional<DryRunVerdict> find_verdict(ZoneId zone) const {
    if (!is_key_in_page_range(exceptions, to_underlying(zone), &Exception::zone)) {
      return std::nullopt;
    }
    const auto match = std::ranges::find(as_span(exceptions), zone, &Exception::zone);
    return match == as_span(exceptions).end() ? common_verdict : match->verdict;
  }
};

/// Fills a datagram of kMaxDatagramSize. A substation answers each one from a master with another.
struct PathProbe {
  static constexpr std::uint8_t kTypeCode = 12;
  /// Leaves room for the header, the type code and the MAC.
  std::array<std::uint8_t, kMaxDatagramSize - 39> padding{};
};

/// The hashes of a zone with its settings and with its different alternate settings.
struct AlternateHashes {
  /// The low 32 bits.
  std::uint32_t alternate_hash = 0;
  /// The exclusive or of both hashes.
  std::uint64_t difference = 0;
};
/// A page; see list_page.hpp.
using AlternateHashList = StaticVector<AlternateHashes, 24>;

/// Periodic, from each substation to each master.
struct SubstationHeartbeat {
  static constexpr std::uint8_t kTypeCode = 8;
  AlarmSet alarms;
  /// Exclusive or of the hashes of the sender's zones in the receiver's area: with their settings, then with their
  /// alternate settings.
  std::array<std::uint64_t, 2> zone_digests{};
  /// The latest interval in which the sender measured and saw nothing to report.
  TickInterval quiet_interval;
  /// Recent minimum of receive time minus send time of the master's datagrams.
  std::optional<Duration> inbound_delay;
  CoreReport cores;
  /// A master of the receiver's area from which the sender hears two processes.
  std::optional<NodeId> duplicate_master;
  /// With these, a master that uses the alternate settings of only some zones matches the first digest.
  AlternateHashList alternate_hashes;
  /// If the receiver lacks some of the sender's zones, the latest interval with nothing to report in those.
  std::optional<TickInterval> unshared_quiet_interval;
  /// Empty until the sender's process has received a dry run.
  std::optional<DryRunResult> dry_run;
  /// The sender's find_nondefault_deadlines().
  std::optional<std::array<Duration, 2>> deadlines;
  /// compute_key_ring_digest() of the sender's keys.
  std::uint32_t key_ring_digest = 0;
  EpochKnowledge epoch_knowledge;
  /// The sender's ClockMonitor::get_holdover_error().
  std::uint16_t holdover_error_us = 0;
  /// The sender has just written a refusal, or is about to, although it may hear a holder again.
  bool has_recent_refusal = false;
};

/// Returns the command deadline and window length, on which an area's nodes must agree, unless both are the defaults.
inline std::optional<std::array<Duration, 2>> find_nondefault_deadlines(const TimingSettings& timing) {
  constexpr TimingSettings kDefaults;
  const std::array deadlines{timing.command_deadline, timing.window_length};
  return deadlines == std::array{kDefaults.command_deadline, kDefaults.window_length} ? std::nullopt
                                                                                      : std::optional(deadlines);
}

/// Periodic, from each master to its peer.
struct RefusalNotice {
  static constexpr std::uint8_t kTypeCode = 10;
  /// The sender has refused no window that starts after its zone's entry, and will not for kRefusalNoticeLifetime plus
  /// a command deadline after the send time. Zones share the entries.
  std::array<Tick, 64> latest_starts{};
  /// The exceptions: the sender may refuse each of these once it has closed.
  StaticVector<Window, 48> candidates;
  /// The alarms of the sender's log.
  AlarmSet log_alarms;
  /// The sender has made no decision on evidence of a later tick than its zone's entry. Zones share the entries.
  std::array<Tick, 32> latest_decision_ticks{};
  /// The bit set of the zones that the sender is about to refuse; see get_zone_bit().
  std::uint64_t suspected_zones = 0;

  /// Zones share the bits.
  static std::uint64_t get_zone_bit(ZoneId zone) { return std::uint64_t{1} << to_underlying(zone) % 64; }
  Tick get_latest_start(ZoneId zone) const { return latest_starts[to_underlying(zone) % latest_starts.size()]; }
  Tick get_latest_decision_tick(ZoneId zone) const {
    return latest_decision_ticks[to_underlying(zone) % latest_decision_ticks.size()];
  }
  void add_decision(ZoneId zone, Tick tick) {
    latest_decision_ticks[to_underlying(zone) % latest_decision_ticks.size()] =
        std::max(get_latest_decision_tick(zone), tick);
  }
  bool covers_window(const Window& window) const {
    return window.start <= get_latest_start(window.zone) || std::ranges::count(as_span(candidates), window) > 0;
  }
  void add_window(const Window& window) {
    Tick& latest_start = latest_starts[to_underlying(window.zone) % latest_starts.size()];
    latest_start = std::max(latest_start, window.start);
  }
};

using ProtectionMessage =
    std::variant<Frame, Command, StagedDecision, Acknowledgement, ForwardedEvidence, RelayRequest, MasterHeartbeat,
                 SubstationHeartbeat, RefusalNotice, DryRun, PathProbe, FarEndRecord, FarEndRequest, DeadStationReport,
                 StationProbe, StationHeard, RecordRequest, ClockProbe, ClockAnswer>;

}  // namespace wabp
