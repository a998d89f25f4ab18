#include "operations/history/frame_traces.hpp"

namespace wabp {

std::map<TerminalId, Trace> collect_traces(const FaultHistory& fault) {
  std::map<TerminalId, Trace> traces;
  for (const TraceEntry& entry : fault.get_entries<TraceEntry>()) {
    for (const TraceSample& sample : entry.samples) {
      traces[entry.terminal][entry.first_tick + sample.offset_ms * 1ms] = sample;
    }
  }
  // Traces are not replicated, so the evidence may be all that is left.
  for (const DecisionEntry& entry : fault.get_entries<DecisionEntry>()) {
    for (const auto& [record, tags] : entry.evidence.records) {
      traces[record.terminal][entry.evidence.tick] = {0, record.direction, record.flags, record.currents};
    }
  }
  return traces;
}

}  // namespace wabp
