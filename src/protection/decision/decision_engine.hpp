#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/refusal.hpp"
#include "protection/decision/differential_reporter.hpp"
#include "protection/decision/record_store.hpp"
#include "protection/decision/unmeasured_gap_tracker.hpp"
#include "protection/rule/alignment_latch.hpp"

namespace wabp {

class DecisionListener {
 public:
  virtual ~DecisionListener() = default;
  /// Called once for each window. `evidence_at` is the receive time of the last required record.
  virtual void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                           Timestamp evidence_at) = 0;
  virtual void on_refusal(const Refusal& refusal) = 0;
  /// Returns a record of DecisionEngine::on_skipped_records(), or nullopt if it was not kept.
  virtual std::optional<TerminalRecord> decode_skipped_record(TerminalId /*terminal*/, Tick /*tick*/) const {
    return std::nullopt;
  }
};

struct DecisionCounters {
  /// Records of a terminal that their source does not own, or that is in none of the area's zones.
  std::uint64_t foreign_record_count = 0;
  /// Calls of on_records() with a tick too far from the receive time.
  std::uint64_t implausible_tick_count = 0;
};
BOOST_DESCRIBE_STRUCT(DecisionCounters, (), (foreign_record_count, implausible_tick_count))

/// Why a zone cannot trip at present.
struct ZoneImpairment {
  /// `missing_frames`, `bad_quality`, `misaligned` or `standing_differential`.
  RefusalReason reason = RefusalReason::missing_frames;
  SubstationSet substations;
};

/// Returns whether the engine evaluates records of `tick` that arrive at `received_at`.
bool is_plausible_tick(Tick tick, Timestamp received_at);

/// The part of a master that turns terminal records into decisions and refusals.
class DecisionEngine {
 public:
  /// `config`, `listener` and `horizon` must outlive the engine. No member function allocates.
  DecisionEngine(const MasterConfig& config, Timestamp started_at, DecisionListener& listener,
                 const ConflictBounds& horizon);

  /// `source` is the authenticated sender, or nullopt for records that the peer master forwarded.
  void on_records(std::optional<NodeId> source, Tick tick, std::span<const TaggedRecord> records,
                  Timestamp received_at);

  /// Notes that records have arrived but will not be passed to on_records(), so that a later one cannot restart a
  /// deadline. Bit `age` of `age_mask` selects the tick `age` before `tick`.
  void on_skipped_records(NodeId source, TerminalId terminal, Tick tick, std::uint32_t age_mask, Timestamp received_at);

  /// Starts loading into the cache what on_records() needs for `terminal`; see RecordStore::prefetch_records().
  void prefetch_records(TerminalId terminal, Tick tick, std::uint32_t age_mask) const;

  /// Notes that `source` has sent the record of `terminal` at `tick` as urgent, so those of the other ends are too.
  void mark_urgent(NodeId source, TerminalId terminal, Tick tick);
  /// Returns whether the records of `terminal` from `tick` on may decide its branch, which is marked, may trip soon or
  /// is being commanded.
  bool is_urgent(TerminalId terminal, Tick tick) const;

  /// Reports refusals. Every record received before `drained_until` has been passed to on_records(). Call it at least
  /// every few milliseconds.
  /// Returns the branch of `terminal` if it has a trip delay, and its stored records of `tick` are incomplete.
  const ZoneConfig* find_unpaired_branch(TerminalId terminal, Tick tick) const;
  /// Refuses `window` of that `zone`, unless `tick` gets another report. The records of `source` showed the fault too
  /// late.
  void add_unpaired_fault(const ZoneConfig& zone, const Window& window, NodeId source, Tick tick,
                          Timestamp received_at);
  void on_timer(Timestamp drained_until, bool is_clock_good = true);

  /// Calls `visit` with the window of each candidate and the time at which it is due for refusal.
  template <class Visitor>
  void for_each_candidate(Visitor visit) const {
    for (const std::uint32_t zone_index : pending_zones_) {
      if (const WindowTracker& tracker = zones_[zone_index].tracker; tracker.has_candidate()) {
        visit(tracker.get_candidate_window(), tracker.get_refusal_time(true));
      }
    }
  }

  /// Returns the earliest start of a refusal that the records so far may still cause; Tick::max() if there is none.
  Tick get_earliest_pending_start() const;

  /// Returns the start of the latest decided window of `zone`, which must be in MasterConfig::zones; Tick{} if none.
  Tick get_decided_start(const ZoneConfig& zone) const { return zones_[&zone - zone_configs_.data()].decided_start; }

  /// Notes that earlier readings of the local clock are not comparable with `now`.
  void on_clock_fault(Timestamp now);
  /// No later record is paired with one that was received before this call.
  void discard_records() { store_.discard_records(); }

  /// Returns the latest tick at which one of the area's zones was faulted; Tick{} if none.
  Tick get_last_fault_tick() const { return last_fault_tick_; }

  /// Returns the latest tick at which a zone was evaluated, at most a second after any terminal was picked up.
  Tick get_last_disturbance_tick() const { return last_disturbance_tick_; }

  /// Returns nullopt if MasterConfig::zones[`zone_index`] is protected at `now`.
  std::optional<ZoneImpairment> get_zone_impairment(std::size_t zone_index, Timestamp now) const;

  /// Returns nullptr if the record never arrived or is older than the store keeps; see RecordStore.
  const TerminalRecord* find_record(TerminalId terminal, Tick tick) const;

  /// Returns nullopt if `terminal` is in none of the area's zones.
  std::optional<NodeId> find_substation(TerminalId terminal) const {
    const std::optional<std::uint32_t> index = store_.find_index(terminal);
    return index ? std::optional(store_.get_substation(*index)) : std::nullopt;
  }

  /// Returns the terminal's newest tick, and its record or nullptr.
  std::pair<Tick, const TerminalRecord*> find_newest_record(TerminalId terminal) const {
    const std::uint32_t index = *store_.find_index(terminal);
    return {store_.get_newest_tick(index), store_.find_record(index, store_.get_newest_tick(index))};
  }

  /// Calls `visit` with each terminal of `substation` in a branch that is closed only in other substations.
  template <class Visitor>
  void for_each_open_end(NodeId substation, Visitor visit) const {
    if (to_underlying(substation) >= substation_zones_.size()) {
      return;
    }
    for (const std::uint32_t zone_index : substation_zones_[to_underlying(substation)]) {
      if (const Zone& zone = zones_[zone_index]; is_closed_only_elsewhere(zone, substation)) {
        for (const ZoneTerminal& member : zone.config.terminals) {
          if (member.substation == substation) {
            visit(member.terminal);
          }
        }
      }
    }
  }

  /// Sets `evidence` to the latest records that trip `window` of `zone`, one of MasterConfig::zones. Returns false if
  /// no such records are newer than `tick`.
  bool find_newer_evidence(const ZoneConfig& zone, const Window& window, Tick tick, Evidence& evidence) const;

  const DecisionCounters& get_counters() const { return counters_; }

 private:
  /// Inline for a line or transformer, which saves a cache miss in each evaluation.
  using TerminalIndexes = boost::container::small_vector<std::uint32_t, kMaxZoneSubstations>;

  struct Zone {
    const ZoneConfig& config;
    /// Indexes in `store_`, in the order of ZoneConfig::terminals.
    TerminalIndexes terminal_indexes;
    bool is_pending = false;
    /// The latest tick that `tracker` has seen.
    Tick newest_tick;
    WindowTracker tracker;
    AlignmentLatch alignment;
    DifferentialReporter reporter;
    /// The receive time of the evidence of the latest decision.
    Timestamp decided_at{};
    Tick decided_start{};

    bool may_be_refused() const {
      return tracker.has_candidate() || tracker.get_clearance_start() != Tick::max() ||
             reporter.get_pending_start() != Tick::max();
    }
  };

  /// A terminal is in at most one zone of each kind. The index of no zone is the zone count.
  struct TerminalZones {
    explicit TerminalZones(std::uint32_t zone_count)
        : branch(zone_count), bus(zone_count), breaker_failure(zone_count) {}

    std::uint32_t branch;
    std::uint32_t bus;
    std::uint32_t breaker_failure;
  };

  struct ZoneActivity {
    /// The last tick that must be evaluated even if the arriving record is not picked up.
    Tick active_until;
    Tick urgent_until;
    bool is_selected = false;
    bool may_trip_soon = false;
  };

  void add_zone(const ZoneConfig& zone, const WindowTracker& tracker);
  void report_gap(std::uint32_t terminal_index, Tick previous_tick, Tick tick, const TerminalRecord& record,
                  Timestamp received_at);
  /// Takes the first record of a terminal that is unmeasured, or that is measured again.
  void track_unmeasured_gap(std::uint32_t terminal_index, Tick previous_tick, Tick tick, const TerminalRecord& record,
                            Timestamp received_at);
  void select_zones(std::uint32_t terminal_index, const TerminalRecord& record, Tick tick);
  void select_zone(std::uint32_t zone_index, bool is_picked_up, Tick tick);
  void update_zone(std::uint32_t zone_index, Tick tick, Timestamp received_at, bool is_forwarded);
  /// Returns when all records had arrived of `tick`, or of a skipped tick that may trip `window` too.
  Timestamp find_evidence_time(const Zone& zone, const Window& window, Tick tick) const;
  /// Returns whether the records of `tick` trip `zone`, or nullopt if a skipped one was not kept.
  std::optional<bool> evaluate_skipped_tick(const Zone& zone, Tick tick) const;
  /// Returns nullptr for each missing record.
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> find_zone_records(const Zone& zone, Tick tick) const;
  bool is_complete(const Zone& zone, Tick tick) const;
  /// Returns the newest tick with all records of `zone`.
  std::optional<Tick> find_complete_tick(const Zone& zone) const;
  /// Examines the newest records of the next few stage 1 zones, whether or not they are picked up.
  void scan_zones(Timestamp now);
  /// Returns false if a record of `tick` is missing.
  bool collect_evidence(const Zone& zone, Tick tick, Evidence& evidence) const;
  /// Keeps evaluating a zone that is not idle at `tick`, and supervises its candidate.
  void track_zone(std::uint32_t zone_index, Tick tick);
  void track_candidate(std::uint32_t zone_index);
  /// Returns `refusal`, or one for missing frames if records have ceased before the trip delay could run out.
  Refusal blame_silent_substations(const Zone& zone, const Refusal& refusal) const;
  /// Restarts the trackers that saw ticks ahead of a trusted clock, each once its candidate has been refused.
  void discard_future_state(Timestamp now);
  bool is_closed_only_elsewhere(const Zone& zone, NodeId substation) const;
  bool is_unobservable(const Zone& zone, Timestamp now) const;
  /// A fault in the direction of the substations of `cause` may be in any of their zones that no terminal observes.
  /// `last_tick` is the latest at which it may have been present.
  void add_unobservable_candidates(const Refusal& cause, Tick last_tick, Timestamp now);
  /// A failed CT can move a bus fault into `branch`, and leave the bus balanced.
  void add_bus_candidates(const Zone& branch, const Refusal& cause, std::bitset<kMaxZoneTerminals> unverified_cts);

  DecisionListener& listener_;
  const ConflictBounds& horizon_;
  const TimingSettings& timing_;
  std::span<const ZoneConfig> zone_configs_;
  RecordStore store_;
  UnmeasuredGapTracker unmeasured_gaps_{store_.get_terminal_count()};
  std::vector<Zone> zones_;
  std::vector<TerminalZones> terminal_zones_;
  /// The stage 1 zones of each substation, by NodeId.
  std::vector<std::vector<std::uint32_t>> substation_zones_;
  /// For each zone, and then one for no zone, which counts as selected already.
  std::vector<ZoneActivity> activities_;
  /// The present call of on_records() evaluates the first `selected_count_` of these zones.
  std::vector<std::uint32_t> selected_zones_;
  std::size_t selected_count_ = 0;
  /// Includes each zone with Zone::may_be_refused().
  std::vector<std::uint32_t> pending_zones_;
  Timestamp last_refusal_scan_at_;
  std::uint32_t zone_scan_count_ = 0;
  /// The maximum of Zone::newest_tick.
  Tick newest_tick_;
  /// Set by a clock fault, until no tracker is ahead of the trusted clock.
  bool may_hold_future_ticks_ = false;
  Tick last_fault_tick_;
  Tick last_pickup_tick_;
  Tick last_disturbance_tick_;
  Evidence evidence_;
  DecisionCounters counters_;
};

}  // namespace wabp
