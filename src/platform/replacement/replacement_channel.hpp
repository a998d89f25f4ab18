#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/core/node.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/pollable.hpp"

// A running daemon and its replacement meet on an abstract Unix socket that is named after the daemon's listen address.
// Each end accepts only a peer that runs as the same user. The daemon sends its snapshot, and exits only after the
// replacement has confirmed, with one byte, that it runs. Before that, it gets a preview from a second socket, which
// does not stop the daemon.

namespace wabp {

using SnapshotBytes = std::vector<std::uint8_t>;

/// Answers each connection with the result of `make_preview`, without waiting for its peer.
class PreviewListener final : public Pollable {
 public:
  PreviewListener(std::string listen_address, std::function<SnapshotBytes()> make_preview);

  int get_descriptor() const override { return listener_.get(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return kNever; }

  /// Releases the socket's name for the replacement.
  void stop_listening() { listener_ = FileDescriptor(); }
  /// Waits for up to `timeout` until the name is free.
  void start_listening(Duration timeout);

 private:
  std::string listen_address_;
  std::function<SnapshotBytes()> make_preview_;
  FileDescriptor listener_;
};

/// The running daemon's end.
class ReplacementListener final : public Pollable {
 public:
  explicit ReplacementListener(std::string listen_address);

  int get_descriptor() const override { return listener_.get(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return kNever; }

  /// Returns whether a replacement has connected and is still running.
  bool poll_replacement();
  /// Sends `snapshot`, which lets the replacement run, and returns true once that has confirmed the takeover. If it
  /// ends instead, or hangs and is killed, calls `rebind_address` until that throws no std::system_error, and returns
  /// false.
  bool transfer_node(ByteSpan snapshot, const std::function<void()>& rebind_address);

 private:
  void start_listening(Duration timeout);

  std::string listen_address_;
  FileDescriptor listener_;
  FileDescriptor connection_;
};

/// The replacement's end. Its destruction without confirm_takeover() makes the running daemon continue.
class ReplacementClient {
 public:
  /// Throws std::runtime_error if another replacement of the node is in progress.
  explicit ReplacementClient(std::string listen_address);

  /// These two call `on_idle` twice a millisecond while they wait, and return no bytes if no daemon runs. They throw
  /// std::runtime_error if it has not answered within `timeout`. Only the second stops it.
  SnapshotBytes receive_preview(std::chrono::seconds timeout, const std::function<void()>& on_idle) const;
  SnapshotBytes receive_snapshot(std::chrono::seconds timeout, const std::function<void()>& on_idle);
  /// Lets the replaced daemon exit.
  void confirm_takeover();

 private:
  std::string listen_address_;
  FileDescriptor lock_;
  FileDescriptor connection_;
};

}  // namespace wabp
