#pragma once

#include <optional>
#include <span>

#include "core/config.hpp"
#include "core/refusal.hpp"

namespace wabp {

class DecisionListener {
 public:
  virtual ~DecisionListener() = default;
  /// Called once for each window. `evidence_at` is the receive time of the last required record.
  virtual void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                           Timestamp evidence_at) = 0;
  virtual void on_refusal(const Refusal& refusal) = 0;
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
  /// `missing_frames` or `bad_quality`.
  RefusalReason reason = RefusalReason::missing_frames;
  SubstationSet substations;
};

/// The part of a master that turns terminal records into decisions and refusals.
class DecisionEngine {
 public:
  /// `config` and `listener` must outlive the engine. No member function allocates.
  DecisionEngine(const MasterConfig& config, Timestamp started_at, DecisionListener& listener);

  /// `source` is the authenticated sender, or nullopt for records that the peer master forwarded.
  void on_records(std::optional<NodeId> source, Tick tick, std::span<const TaggedRecord> records,
                  Timestamp received_at);

  /// Reports refusals. Every record received before `drained_until` has been passed to on_records(). Call it at least
  /// every few milliseconds.
  void on_timer(Timestamp drained_until);

  /// Returns the latest tick at which one of the area's zones was, or may have been, faulted; Tick{} if none.
  Tick get_last_fault_tick() const;

  /// Returns nullopt if MasterConfig::zones[`zone_index`] is protected at `now`.
  std::optional<ZoneImpairment> get_zone_impairment(std::size_t zone_index, Timestamp now) const;

  const DecisionCounters& get_counters() const;
};

}  // namespace wabp
