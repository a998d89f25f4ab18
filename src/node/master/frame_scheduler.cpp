#include "node/master/frame_scheduler.hpp"

namespace wabp {
namespace {

/// At a storm's peak, a substation sends a frame at every second tick.
constexpr std::size_t kEntriesPerLink = FrameScheduler::kMaxDeferral / 2ms;

}  // namespace

FrameScheduler::FrameScheduler(std::size_t link_count, FrameEvaluator& evaluator)
    : evaluator_(evaluator), links_(link_count), entries_(link_count * kEntriesPerLink) {}

void FrameScheduler::submit_frame(std::size_t link_index, const Frame& frame, Timestamp received_at, bool is_urgent) {
  while (received_at - kMaxDeferral > get_oldest_receive_time()) {
    evaluate_oldest_frame();
  }
  if (is_urgent || (is_empty() && iteration_record_count_ < kIterationRecordCount)) {
    flush_link(link_index);
    iteration_record_count_ += evaluator_.evaluate_frame(link_index, frame, received_at);
  } else {
    defer_frame(link_index, frame, received_at);
  }
}

void FrameScheduler::flush_link(std::size_t link_index) {
  for (Link& link = links_[link_index]; link.first_position != kNoPosition;) {
    evaluate_first_frame(link);
  }
}

void FrameScheduler::flush_all_links() {
  while (!is_empty()) {
    evaluate_oldest_frame();
  }
}

void FrameScheduler::finish_iteration(bool has_unread_datagrams) {
  while (!has_unread_datagrams && !is_empty() && iteration_record_count_ < kIterationRecordCount) {
    evaluate_oldest_frame();
  }
  iteration_record_count_ = 0;
}

void FrameScheduler::defer_frame(std::size_t link_index, const Frame& frame, Timestamp received_at) {
  if (end_position_ - first_position_ == entries_.size()) {
    evaluate_oldest_frame();
  }
  Link& link = links_[link_index];
  (link.first_position == kNoPosition ? link.first_position : get_entry(link.last_position).next_position) =
      end_position_;
  link.last_position = end_position_;
  Entry& entry = get_entry(end_position_++);
  entry.received_at = received_at;
  entry.link_index = link_index;
  entry.next_position = kNoPosition;
  Encoder encoder(entry.bytes);
  encoder.write(frame);
  entry.size = encoder.get_size();
}

void FrameScheduler::evaluate_first_frame(Link& link) {
  Entry& entry = get_entry(link.first_position);
  link.first_position = entry.next_position;
  Decoder(ByteSpan(entry.bytes).first(std::exchange(entry.size, 0))).read(deferred_frame_);
  while (!is_empty() && get_entry(first_position_).size == 0) {
    ++first_position_;
  }
  if (is_empty()) {
    first_position_ = end_position_ = 0;
  }
  iteration_record_count_ += evaluator_.evaluate_frame(entry.link_index, deferred_frame_, entry.received_at);
}

}  // namespace wabp
