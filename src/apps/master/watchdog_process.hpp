#pragma once

#include <pthread.h>
#include <span>

#include "common/core/keys.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "protocol/authority/watchdog_page.hpp"

namespace wabp {

/// Runs a Watchdog in a child process, which ends just after the calling thread.
class WatchdogProcess {
 public:
  /// Call it on the decision thread, before opening any file or socket that the child must not keep. The child
  /// overwrites its copy of `command_line`, so that a search for the master's process finds only the master.
  WatchdogProcess(const MasterDaemonConfig& config, const KeyRing& keys, std::span<char*> command_line);
  WatchdogProcess(const WatchdogProcess&) = delete;
  WatchdogProcess& operator=(const WatchdogProcess&) = delete;
  ~WatchdogProcess();

  /// Makes the watchdog hand over and end.
  void report_exit();

  WatchdogPage& get_page() { return memory_->page; }
  /// Returns true if the child could not be started, has ended or is stopped. Does not block.
  bool has_failed() const;

 private:
  struct SharedMemory {
    WatchdogPage page;
    /// Robust, and held by the decision thread. The kernel releases it at the start of an exit, whereas it closes
    /// descriptors only after freeing the memory, which takes milliseconds.
    pthread_mutex_t liveness_mutex{};
  };

  void run_watchdog(const MasterDaemonConfig& config, const KeyRing& keys, const FileDescriptor& pipe_read_end);

  SharedMemory* memory_;
  FileDescriptor pipe_write_end_;
  pid_t process_id_ = -1;
};

}  // namespace wabp
