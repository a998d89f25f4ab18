#pragma once

#include <gmock/gmock.h>

#include "protection/decision/decision_engine.hpp"
#include "protection/rule/line_model.hpp"
#include "protection/rule/refusal_format.hpp"

namespace wabp {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class DecisionEngineTest : public testing::Test, public DecisionListener, public ConflictBounds {
 public:
  void on_decision(const ZoneConfig&, const Window& window, const Evidence& evidence, Timestamp evidence_at) override {
    decisions.push_back(window);
    last_evidence = evidence;
    last_evidence_at = evidence_at;
  }

  void on_refusal(const Refusal& refusal) override { refusals.push_back(refusal); }

  std::optional<TerminalRecord> decode_skipped_record(TerminalId terminal, Tick tick) const override {
    const auto records = std::ranges::find(skipped_ticks, tick, &LineRecords::tick);
    return records == skipped_ticks.end() ? std::nullopt : std::optional(records->records[to_underlying(terminal)]);
  }

  Timestamp get_refusal_bound(const ZoneConfig&, Timestamp) const override { return refusal_bound; }
  Timestamp get_leader_term_start() const override { return leader_term_start; }
  bool may_refuse(const Window&) const override { return true; }

 protected:
  void deliver_frame(const LineRecords& records, std::size_t end, std::optional<NodeId> source, Timestamp received_at) {
    const std::array frame{TaggedRecord{records.records[end]}, TaggedRecord{records.records[end + 2]}};
    engine.on_records(source, records.tick, frame, received_at);
  }

  /// Delivers each tick of the first `end_count` ends: end 0 after 2 ms, and end 1 after 2.5 ms.
  void run_engine(std::chrono::milliseconds duration, std::size_t end_count = 2) {
    for (const LineRecords& records : model.advance_time(duration)) {
      for (std::size_t end = 0; end < end_count; ++end) {
        deliver_frame(records, end, static_cast<NodeId>(end), records.tick + 2ms + 500us * static_cast<int>(end));
      }
      engine.on_timer(records.tick + 2500us);
    }
  }

  /// Like run_engine(), but skips and keeps the records of end 1.
  void skip_ticks(std::chrono::milliseconds duration) {
    for (const LineRecords& records : model.advance_time(duration)) {
      deliver_frame(records, 0, NodeId{0}, records.tick + 2ms);
      engine.on_skipped_records(NodeId{1}, records.records[1].terminal, records.tick, 1, records.tick + 2500us);
      skipped_ticks.push_back(records);
    }
  }

  void expect_line_refusal_during_bus_fault(std::chrono::milliseconds line_fault_delay,
                                            std::chrono::milliseconds refusal_timeout) {
    run_engine(10ms);
    model.state.bus_fault_pu = kBoltedGroundFault;
    run_engine(line_fault_delay);
    EXPECT_THAT(refusals, IsEmpty());
    const Window window{kLineZone, 1, model.get_next_tick()};
    model.state.line_fault_pu = kBoltedThreePhaseFault;
    run_engine(refusal_timeout);
    EXPECT_THAT(refusals, ElementsAre(Refusal{window, RefusalReason::contradictory_evidence}));
    model.state.bus_fault_pu = {};
    run_engine(200ms);
    EXPECT_THAT(decisions, ElementsAre(testing::Field(&Window::zone, kBusZones[0])));
  }

  Window apply_line_fault() {
    model.state.line_fault_pu = kBoltedGroundFault;
    return {kLineZone, 1, model.get_next_tick()};
  }

  /// Applies a line fault whose current a bolted fault behind end 0 takes.
  void apply_masked_fault() {
    model.state.line_fault_pu = {5, 0, 0};
    model.state.fault_position = 0.01;
    model.state.external_fault_pu = kBoltedGroundFault;
  }

  void unmask_fault() {
    model.state.external_fault_pu = {};
    EXPECT_THAT(LineModel(model).collect_trips(kLineZone, 30ms), testing::Not(IsEmpty()));
    run_engine(150ms);
  }

  bool has_refusal(ZoneId zone, Tick earliest_start = {}) const {
    return std::ranges::any_of(refusals, [&](const Refusal& refusal) {
      return refusal.window.zone == zone && refusal.window.start >= earliest_start;
    });
  }

  Timestamp refusal_bound;
  Timestamp leader_term_start;
  LineModel model;
  DecisionEngine engine{model.get_config(), model.get_next_tick() + 5ms, *this, *this};
  std::vector<Window> decisions;
  std::vector<Refusal> refusals;
  std::vector<LineRecords> skipped_ticks;
  Evidence last_evidence;
  Timestamp last_evidence_at;
};

}  // namespace wabp
