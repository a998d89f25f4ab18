#pragma once

#include "common/core/time.hpp"

namespace wabp {

/// An I/O source that shares a node's event loop.
class Pollable {
 public:
  virtual ~Pollable() = default;
  /// Returns the file descriptor whose input wakes the loop, or -1.
  virtual int get_descriptor() const = 0;
  /// Called before Node::on_timer() when the descriptor is readable or get_next_deadline() has passed. Never blocks.
  virtual void process_events(Timestamp now) = 0;
  virtual Timestamp get_next_deadline() const { return kNever; }
};

}  // namespace wabp
