#include "node/master/gap_detector.hpp"

namespace wabp {
namespace {

/// Between two idle frames.
constexpr Duration kMaxIdleGap = 16ms;
/// The phasor filter shows a fault for longer.
constexpr Duration kMaxHarmlessGap = 8ms;
/// Two periodic frames are then overdue. Later requests cannot fill the gap.
constexpr Duration kMinStreamSilence = 34ms;
constexpr Duration kMaxStreamSilence = 50ms;
constexpr Duration kSilenceScanInterval = 4ms;
/// A master that is further behind asks for no more work.
constexpr Duration kMaxBacklogForRequests = 16ms;

void add_missing_records(RecordRequest& request, TerminalId terminal, Tick first_tick, Tick last_tick) {
  request.first_tick = request.terminals.empty() ? first_tick : std::min(request.first_tick, first_tick);
  request.last_tick = request.terminals.empty() ? last_tick : std::max(request.last_tick, last_tick);
  request.terminals.push_back(terminal);
}

}  // namespace

GapDetector::GapDetector(const std::vector<ZoneConfig>& zones, MessageSender& sender) : sender_(sender) {
  std::vector<ZoneTerminal> members;
  for (const ZoneConfig& zone : zones) {
    members.insert(members.end(), zone.terminals.begin(), zone.terminals.end());
  }
  std::ranges::stable_sort(members, {}, &ZoneTerminal::substation);
  for (const ZoneTerminal& member : members) {
    table_.add_terminal(member);
    terminals_.resize(table_.size(), {member.terminal});
  }
}

void GapDetector::on_frame(const Envelope& envelope, const Frame& frame, Timestamp now) {
  RecordRequest request;
  for (const RecordBlock& block : frame.blocks) {
    const std::optional<std::uint32_t> index = table_.find_index(block.terminal, envelope.sender);
    if (!index) {
      continue;
    }
    Terminal& terminal = terminals_[*index];
    const Tick first_tick = block.get_first_tick(frame.tick);
    const Duration gap = first_tick - terminal.newest_tick - 1ms;
    const bool is_streamed = block.tick_count > 1 || frame.kind != FrameKind::routine;
    // An urgent frame can have overtaken one periodic frame.
    const Duration max_gap =
        terminal.has_every_tick && frame.kind == FrameKind::routine ? kMaxHarmlessGap : kMaxIdleGap;
    if (is_streamed && gap > max_gap && gap <= RecordRequest::kMaxAge) {
      add_missing_records(request, terminal.id, terminal.newest_tick + 1ms, first_tick - 1ms);
    }
    // Only a step of the source's clock goes further back than a repeated record does.
    if (const Tick last_tick = block.get_last_tick(frame.tick); last_tick > terminal.newest_tick || gap < -1s) {
      terminal = {terminal.id, last_tick, envelope.received_at, is_streamed,
                  is_streamed && frame.kind != FrameKind::sparse};
    }
  }
  if (!request.terminals.empty() && now - envelope.received_at <= kMaxBacklogForRequests) {
    sender_.send_message(envelope.sender, request, now);
  }
}

void GapDetector::on_timer(Timestamp now, Timestamp drained_until) {
  if (std::chrono::abs(drained_until - last_scan_at_) < kSilenceScanInterval ||
      now - drained_until > kMaxBacklogForRequests) {
    return;
  }
  last_scan_at_ = drained_until;
  RecordRequest request;
  for (std::uint32_t index = 0; index < terminals_.size(); ++index) {
    const Terminal& terminal = terminals_[index];
    const Duration silence = drained_until - terminal.received_at;
    if (terminal.is_streamed && silence > kMinStreamSilence && silence <= kMaxStreamSilence) {
      add_missing_records(request, terminal.id, terminal.newest_tick + 1ms,
                          terminal.newest_tick + RecordRequest::kMaxAge);
    }
    const NodeId substation = table_.get_substation(index);
    if (!request.terminals.empty() &&
        (request.terminals.size() == request.terminals.capacity() || index + 1 == terminals_.size() ||
         table_.get_substation(index + 1) != substation)) {
      sender_.send_message(substation, request, now);
      request.terminals.clear();
    }
  }
}

}  // namespace wabp
