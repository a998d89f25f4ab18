#pragma once

#include <variant>

#include "common/core/coverage.hpp"
#include "common/core/decision.hpp"
#include "common/core/operator_order.hpp"
#include "common/core/recording.hpp"
#include "common/core/refusal.hpp"

namespace wabp {

// Log entries are immutable. Field order and kTypeCode are the stored format.

/// One master's decision for one window.
struct DecisionEntry {
  static constexpr std::uint8_t kTypeCode = 1;
  NodeId master{};
  Decision decision;
  Evidence evidence;
  /// The epoch that `master` held, or bid if it was not the holder.
  Epoch epoch{};
  bool was_holder = false;
  ConfigHash config_hash{};
  /// Kernel receive time of the last required frame.
  Timestamp evidence_at;
  /// When the first transmission to the last target substation had been handed to the kernel.
  Timestamp sent_at;

  bool operator==(const DecisionEntry&) const = default;
};

/// `inhibited`: every target accepted in time, and a block or shadow mode kept at least one breaker closed.
enum class Outcome : std::uint8_t { on_time, late, unconfirmed, inhibited };
BOOST_DESCRIBE_ENUM(Outcome, on_time, late, unconfirmed, inhibited)

/// A substation's answer to a decision. With Verdict::executed, `epoch` and `time` are those of the execution.
struct TargetResult {
  NodeId substation{};
  Verdict verdict = Verdict::executed;
  Epoch epoch{};
  Timestamp time;

  bool operator==(const TargetResult&) const = default;
};

/// What one master knew of a decision's execution when it stopped sending it. OutcomeResolver adds a copy with
/// Outcome::late once a substation's log proves that.
struct OutcomeEntry {
  static constexpr std::uint8_t kTypeCode = 2;
  NodeId master{};
  Window window;
  Outcome outcome = Outcome::unconfirmed;
  /// One for each target substation that answered.
  StaticVector<TargetResult, kMaxTargetSubstations> results;

  bool operator==(const OutcomeEntry&) const = default;
};

/// A refusal by a master, or by a substation that heard no holder.
struct RefusalEntry {
  static constexpr std::uint8_t kTypeCode = 3;
  NodeId reporter{};
  Refusal refusal;
  /// When the refusal becomes final. A substation writes the entry earlier.
  Timestamp time;

  /// True if the reporter names itself. Up to release 0.4.0, a substation thus refused the time of its own outage.
  bool is_outage() const { return std::ranges::count(as_span(refusal.substations), reporter) > 0; }
  /// True for such a refusal of every window that starts from `refusal.window.start` until get_deferral_time() before
  /// `time`.
  bool is_interval() const { return is_outage() && refusal.reason == RefusalReason::before_start; }

  bool operator==(const RefusalEntry&) const = default;
};

/// Breaker log: one command that a substation received, or one staged decision that it released.
struct CommandEntry {
  static constexpr std::uint8_t kTypeCode = 4;
  NodeId substation{};
  NodeId master{};
  AreaId area{};
  Decision decision;
  /// The remote and local records that the substation verified; no records if it stopped at an earlier check.
  Evidence evidence;
  Epoch epoch{};
  /// The substation's current epoch for `area` when it judged the command.
  Epoch current_epoch{};
  ConfigHash config_hash{};
  /// When `master` sent the command, or when the substation released the staged decision.
  Timestamp issued_at;
  Timestamp deadline;
  /// When the substation judged the command.
  Timestamp time;
  bool was_staged = false;
  /// From the command's verification until `time`.
  MarkedDuration interlock_wait;
  Verdict verdict = Verdict::executed;

  bool operator==(const CommandEntry&) const = default;
};

/// A master began a leader term, or a substation was in service under `epoch`.
struct EpochEntry {
  static constexpr std::uint8_t kTypeCode = 5;
  NodeId node{};
  AreaId area{};
  Epoch epoch{};
  Timestamp time;

  bool operator==(const EpochEntry&) const = default;
};

/// Audit trail: an operator's order. Every node that applied it logs an identical entry.
struct OrderEntry {
  static constexpr std::uint8_t kTypeCode = 6;
  static constexpr bool kIsReplayed = true;
  SignedOrder signed_order;

  bool operator==(const OrderEntry&) const = default;
};

/// Audit trail: the test of the trip path from one master to one substation. Verdict::executed means that it passed.
struct TripTestEntry {
  static constexpr std::uint8_t kTypeCode = 7;
  NodeId master{};
  NodeId substation{};
  Timestamp order_issued_at;
  Verdict verdict = Verdict::executed;
  Duration latency{};

  bool operator==(const TripTestEntry&) const = default;
};

/// Audit trail: an order that `master` rejected.
struct RejectedOrderEntry {
  static constexpr std::uint8_t kTypeCode = 9;
  /// As `omitted_count`: `master` keeps this rejection, and those with its result that follow, in memory. Its next
  /// entry with that result repeats or counts them. Without that entry, their time is a gap of the audit.
  static constexpr std::uint64_t kDeferralMarker = UINT64_MAX;
  NodeId master{};
  Timestamp time;
  /// The client's IPv4 address in host byte order.
  std::uint32_t client_host = 0;
  /// With OrderResult::unknown_operator, its content is not authenticated.
  SignedOrder signed_order;
  OrderResult result = OrderResult::unknown_operator;
  /// The rejections with this result since the previous entry that have no entry of their own.
  std::uint64_t omitted_count = 0;

  bool is_deferral_marker() const { return omitted_count == kDeferralMarker; }
  bool operator==(const RejectedOrderEntry&) const = default;
};

inline constexpr std::size_t kMaxTraceSamples = 48;

struct TraceSample {
  /// Ticks after TraceEntry::first_tick.
  std::uint8_t offset_ms = 0;
  Direction direction = Direction::none;
  std::uint8_t flags = 0;
  PhaseCurrents currents;

  bool operator==(const TraceSample&) const = default;
};

/// The records that a master received from one terminal around a decision.
struct TraceEntry {
  static constexpr std::uint8_t kTypeCode = 8;
  static constexpr bool kIsLocal = true;
  Window window;
  TerminalId terminal{};
  Tick first_tick;
  StaticVector<TraceSample, kMaxTraceSamples> samples;

  bool operator==(const TraceEntry&) const = default;
};

struct CoveredSubstation {
  NodeId substation{};
  Tick from;

  bool operator==(const CoveredSubstation&) const = default;
};

/// From each `from` until `until`, that substation measured, and every fault that it saw in the zones of `area` has an
/// earlier entry in the log of `reporter`. An entry supersedes those that differ only in an earlier `until`.
struct CoverageEntry {
  static constexpr std::uint8_t kTypeCode = 12;
  NodeId reporter{};
  AreaId area{};
  Tick until;
  StaticVector<CoveredSubstation, 128> substations;

  bool operator==(const CoverageEntry&) const = default;
};

/// Identifies the content of a catalog: the names and settings that the other entries refer to.
enum class CatalogHash : std::uint64_t {};

/// An entry of this size stays within one page of the log's file, so that it can be salvaged.
inline constexpr std::size_t kCatalogPartSize = 3000;

/// One part of the catalog that a node has run with; see catalog/catalog.hpp.
struct CatalogEntry {
  static constexpr std::uint8_t kTypeCode = 16;
  CatalogHash hash{};
  std::uint16_t part_index = 0;
  std::uint16_t part_count = 0;
  StaticVector<std::uint8_t, kCatalogPartSize> bytes;

  bool operator==(const CatalogEntry&) const = default;
};

/// `master` started with the catalog `hash`, and first trusted its clock at `time`.
struct CatalogUseEntry {
  static constexpr std::uint8_t kTypeCode = 17;
  NodeId master{};
  CatalogHash hash{};
  Timestamp time;

  bool operator==(const CatalogUseEntry&) const = default;
};

using LogEntry = std::variant<DecisionEntry, OutcomeEntry, RefusalEntry, CommandEntry, EpochEntry, OrderEntry,
                              TripTestEntry, TraceEntry, RejectedOrderEntry, CoverageEntry, CatalogEntry,
                              CatalogUseEntry, RecordingEntry, SwitchingEntry, BreakerEventEntry>;

}  // namespace wabp
