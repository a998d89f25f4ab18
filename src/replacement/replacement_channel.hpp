#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/node.hpp"
#include "runtime/file_descriptor.hpp"
#include "runtime/pollable.hpp"

// A running daemon and its replacement meet on an abstract Unix socket that is named after the daemon's listen address.
// Each end accepts only a peer that runs as the same user.

namespace wabp {

/// The running daemon's end. Once a replacement has connected and `is_replaceable` holds, it stops the event loop.
class ReplacementListener final : public Pollable {
 public:
  ReplacementListener(const std::string& listen_address, std::function<bool()> is_replaceable);

  int get_descriptor() const override { return listener_.get(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return next_check_at_; }

  bool has_replacement() const { return connection_.get() >= 0; }
  /// Sends `snapshot` and disconnects, which lets the replacement run.
  void send_snapshot(ByteSpan snapshot);

 private:
  std::function<bool()> is_replaceable_;
  FileDescriptor listener_;
  FileDescriptor connection_;
  Timestamp next_check_at_ = kNever;
};

/// The replacement's end. Blocks until the running daemon has stopped, and returns its snapshot; no bytes if none runs.
std::vector<std::uint8_t> receive_snapshot(const std::string& listen_address);

}  // namespace wabp
