#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/refusal.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

enum class Promise : std::uint8_t { p1 = 1, p2, p3, p4, p5, p6, p7 };
BOOST_DESCRIBE_ENUM(Promise, p1, p2, p3, p4, p5, p6, p7)

struct Violation {
  Promise promise = Promise::p1;
  std::string detail;
};

enum class FaultOutcome : std::uint8_t {
  on_time,
  late,
  refused,
  undetectable,
  unreported,
  cleared_by_main,
  unobserved
};
BOOST_DESCRIBE_ENUM(FaultOutcome, on_time, late, refused, undetectable, unreported, cleared_by_main, unobserved)

enum class DemandKind : std::uint8_t { fault, reclose, breaker_failure, dead_station };
BOOST_DESCRIBE_ENUM(DemandKind, fault, reclose, breaker_failure, dead_station)

/// Where a missed fault lost its time; see docs/internals/reports.md.
enum class MissStage : std::uint8_t { frames, master, authority, network, substation, testbed };
BOOST_DESCRIBE_ENUM(MissStage, frames, master, authority, network, substation, testbed)

/// The judgement of a reclose onto a fault, or of its breaker-failure or dead-station stage.
struct StageReport {
  DemandKind kind = DemandKind::reclose;
  FaultOutcome outcome = FaultOutcome::unreported;
  std::optional<Duration> latency;
  std::optional<RefusalReason> refusal_reason;
  std::optional<Verdict> inhibition;
};

/// The judgement of one injected fault. docs/internals/reports.md defines the fields.
struct FaultReport {
  AreaId area{};
  FaultOutcome outcome = FaultOutcome::unreported;
  std::optional<Duration> latency;
  std::optional<Duration> first_evidence_latency;
  std::optional<Duration> inception_latency;
  /// From inception to the first tick whose records trip the zone.
  std::optional<Duration> detection_time;
  std::optional<Duration> path_delay;
  /// The part of `latency` that followed the last verification of a command.
  std::optional<Duration> interlock_wait;
  /// The injected delay of the slowest path from a required substation to the commanding master.
  std::optional<Duration> frame_path_delay;
  std::optional<Duration> master_latency;
  std::optional<Epoch> epoch;
  /// The commanding master.
  std::optional<NodeId> master;
  bool was_staged = false;
  bool is_saved = false;
  std::optional<RefusalReason> refusal_reason;
  /// The verdict of a substation that rejected the command and did not execute another copy.
  std::optional<Verdict> rejection;
  /// Set if an operator's block or shadow mode kept a breaker closed.
  std::optional<Verdict> inhibition;
  std::vector<NodeId> missing_substations;
  std::vector<TerminalId> necessary_breakers;
  /// Including those of a breaker-failure stage.
  std::vector<TerminalId> tripped_breakers;
  /// For a late or refused fault: the injected condition that did not allow it on time. Empty if there was none.
  std::string miss_cause;
  /// Set for a late, refused, unreported or unobserved fault.
  std::optional<MissStage> miss_stage;
  std::vector<StageReport> later_stages;

  bool is_refused_as_unexplained() const {
    return outcome == FaultOutcome::refused && refusal_reason == RefusalReason::unexplained_differential;
  }
};

struct Handover {
  AreaId area{};
  Timestamp at;
  Epoch epoch{};
  Duration gap{};
  HandoverCause cause = HandoverCause::holder_silent;
  /// No injected event in the area explains it.
  bool is_needless = false;
};

/// What the network delivered to one master, with the IPv4 and UDP headers.
struct MasterTraffic {
  NodeId master{};
  /// Each peak is that of the busiest second.
  std::uint64_t peak_frames_per_second = 0;
  double datagrams_per_second = 0;
  double bytes_per_second = 0;
  std::uint64_t peak_datagrams_per_second = 0;
  std::uint64_t peak_bytes_per_second = 0;
  std::uint64_t inbound_queue_drop_count = 0;
  std::uint64_t outbound_queue_drop_count = 0;
};

struct Report {
  bool is_strict = false;
  std::vector<Violation> violations;
  /// In the order of GridRecord::faults.
  std::vector<FaultReport> faults;
  std::vector<Handover> handovers;
  std::vector<std::string> invalid_reasons;
  /// What could not be judged, and breaches outside a promise's assumptions.
  std::vector<std::string> notes;
  std::size_t process_count = 0;
  std::size_t order_count = 0;
  std::size_t confirmed_order_count = 0;
  std::uint64_t peak_frames_per_second = 0;
  std::vector<MasterTraffic> masters;
  /// Decisions that only one of an area's two final logs holds.
  std::size_t unsaved_decision_count = 0;
  /// The masters' recorded confirmations of replication, and those that the record has no pair of logs to judge by.
  std::size_t confirmation_count = 0;
  std::size_t unchecked_confirmation_count = 0;
  /// Decisions for a healthy zone, and second windows of a fault, that no breaker executed.
  std::size_t unexecuted_wrong_decision_count = 0;
  /// Refusals of a healthy zone that are no violation only because they are superseded and their path was disrupted.
  std::size_t excused_refusal_count = 0;
  /// Refused windows of healthy zones that the history lists.
  std::size_t healthy_refusal_count = 0;
  /// Windows of healthy zones that a master refused, whether or not the history lists them.
  std::size_t healthy_master_refusal_count = 0;
};

}  // namespace wabp
