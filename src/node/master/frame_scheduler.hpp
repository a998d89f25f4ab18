#pragma once

#include <vector>

#include "common/wire/datagram.hpp"

namespace wabp {

class FrameEvaluator {
 public:
  virtual ~FrameEvaluator() = default;
  /// `link_index` identifies the sender in SubstationLinks. Returns the number of records that it has decoded.
  virtual std::size_t evaluate_frame(std::size_t link_index, const Frame& frame, Timestamp received_at) = 0;
};

/// Limits the records that one loop iteration evaluates, so that urgent frames, grants and timers do not wait behind a
/// burst of other frames. The frames of one substation keep their order. See journal/master-load.md.
class FrameScheduler {
 public:
  /// One iteration starts no frame, except urgent and overdue ones, once it has evaluated this many records.
  static constexpr std::size_t kIterationRecordCount = 128;
  /// A frame is overtaken only by those that arrive within this time.
  static constexpr Duration kMaxDeferral = 16ms;

  /// `evaluator` must outlive the scheduler. No member function allocates.
  FrameScheduler(std::size_t link_count, FrameEvaluator& evaluator);

  /// Evaluates `frame` or defers it.
  void submit_frame(std::size_t link_index, const Frame& frame, Timestamp received_at, bool is_urgent);
  /// Evaluates the deferred frames of one substation.
  void flush_link(std::size_t link_index);
  void flush_all_links();
  /// Evaluates the oldest frames up to the iteration's limit, or none with `has_unread_datagrams`. Starts the next
  /// iteration.
  void finish_iteration(bool has_unread_datagrams);

  /// Returns the receive time of the oldest deferred frame; kNever if there is none.
  Timestamp get_oldest_receive_time() const { return is_empty() ? kNever : get_entry(first_position_).received_at; }

 private:
  /// Positions count the deferred frames since the queue was last empty, so a short queue stays in the cache.
  using Position = std::uint64_t;
  static constexpr Position kNoPosition = UINT64_MAX;

  struct Entry {
    Timestamp received_at;
    std::size_t link_index = 0;
    /// Of the same substation's next frame.
    Position next_position = kNoPosition;
    /// 0 once the frame has been evaluated.
    std::size_t size = 0;
    std::array<std::uint8_t, kMaxPayloadSize> bytes;
  };

  struct Link {
    Position first_position = kNoPosition;
    Position last_position = kNoPosition;
  };

  bool is_empty() const { return first_position_ == end_position_; }
  Entry& get_entry(Position position) { return entries_[position % entries_.size()]; }
  const Entry& get_entry(Position position) const { return entries_[position % entries_.size()]; }
  void defer_frame(std::size_t link_index, const Frame& frame, Timestamp received_at);
  void evaluate_oldest_frame() { evaluate_first_frame(links_[get_entry(first_position_).link_index]); }
  void evaluate_first_frame(Link& link);

  FrameEvaluator& evaluator_;
  std::vector<Link> links_;
  /// A ring buffer. The entry at `first_position_` has not been evaluated.
  std::vector<Entry> entries_;
  Position first_position_ = 0;
  Position end_position_ = 0;
  std::size_t iteration_record_count_ = 0;
  Frame deferred_frame_;
};

}  // namespace wabp
