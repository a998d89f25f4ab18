#pragma once

#include <functional>
#include <string>

#include "replacement/snapshot_parts.hpp"
#include "runtime/file_descriptor.hpp"
#include "runtime/pollable.hpp"

// A running daemon and its replacement meet on an abstract Unix socket that is named after the daemon's listen address.
// Each end accepts only a peer that runs as the same user.

namespace wabp {

/// The running daemon's end.
class ReplacementListener final : public Pollable {
 public:
  explicit ReplacementListener(const std::string& listen_address);

  int get_descriptor() const override { return listener_.get(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return kNever; }

  /// Returns whether a replacement has connected and is still running.
  bool poll_replacement();
  /// Sends `snapshot`, which lets the replacement run, and waits until it has disconnected.
  void send_snapshot(const SnapshotParts& snapshot);

 private:
  FileDescriptor listener_;
  FileDescriptor connection_;
};

/// The replacement's end. Calls `on_idle` twice a millisecond until the running daemon has stopped, then `on_stop`, and
/// returns its snapshot; no parts if none runs.
SnapshotParts receive_snapshot(const std::string& listen_address, const std::function<void()>& on_idle,
                               const std::function<void()>& on_stop);

}  // namespace wabp
