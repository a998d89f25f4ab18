#pragma once

#include "common/wire/protection_messages.hpp"
#include "protection/decision/terminal_table.hpp"

namespace wabp {

/// Finds the gaps in a stream of records that are long enough to hide a fault, so that they can be filled before they
/// cause a refusal. See journal/urgent-records.md.
class GapDetector {
 public:
  explicit GapDetector(const std::vector<ZoneConfig>& zones) : table_(zones), terminals_(table_.size()) {}

  /// Takes each frame on arrival. Returns a request for the records whose loss it shows, once for each gap.
  std::optional<RecordRequest> detect_gaps(NodeId source, const Frame& frame) {
    std::optional<RecordRequest> request;
    for (const RecordBlock& block : frame.blocks) {
      const std::optional<std::uint32_t> index = table_.find_index(block.terminal, source);
      if (!index) {
        continue;
      }
      Terminal& terminal = terminals_[*index];
      const Tick first_missing_tick = terminal.newest_tick + 1ms;
      const Duration gap = block.get_first_tick(frame.tick) - first_missing_tick;
      const bool is_streamed = block.tick_count > 1 || frame.is_urgent;
      // An urgent frame can have overtaken one periodic frame.
      const Duration max_gap = terminal.is_streamed && !frame.is_urgent ? kMaxHarmlessGap : kMaxIdleGap;
      // Only a step of the source's clock goes further back than a repeated record does.
      if (const Tick last_tick = block.get_last_tick(frame.tick); last_tick > terminal.newest_tick || gap < -1s) {
        terminal = {last_tick, is_streamed};
      }
      if (is_streamed && gap > max_gap && gap <= RecordRequest::kMaxDuration) {
        RecordRequest& missing = request ? *request : request.emplace(RecordRequest{Tick::max(), Tick::min()});
        missing.first_tick = std::min(missing.first_tick, first_missing_tick);
        missing.last_tick = std::max(missing.last_tick, block.get_first_tick(frame.tick) - 1ms);
        missing.terminals.push_back(block.terminal);
      }
    }
    return request;
  }

 private:
  /// Between two idle frames.
  static constexpr Duration kMaxIdleGap = 16ms;
  /// The phasor filter shows a fault for longer.
  static constexpr Duration kMaxHarmlessGap = 8ms;

  struct Terminal {
    Tick newest_tick;
    bool is_streamed = false;
  };

  TerminalTable table_;
  std::vector<Terminal> terminals_;
};

}  // namespace wabp
