#pragma once

#include "common/core/node.hpp"

namespace wabp {

/// Consumes the Ethernet frames of one socket.
class FrameHandler {
 public:
  virtual ~FrameHandler() = default;
  /// `received_at` is the kernel receive time.
  virtual void on_frame(ByteSpan frame, Timestamp received_at) = 0;
  /// Every frame received before `now` has been passed to on_frame().
  virtual void on_drained(Timestamp /*now*/) {}
  /// Returns when the socket must be read even if it is not readable.
  virtual Timestamp get_drain_deadline() const { return kNever; }
};

}  // namespace wabp
