#include "apps/master/watchdog_process.hpp"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <csignal>
#include <cstring>
#include <thread>

#include "common/wire/endpoint.hpp"
#include "platform/runtime/address_book.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/scheduling.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "protocol/authority/watchdog.hpp"

namespace wabp {
namespace {

constexpr const char* kProcessName = "wabp-watchdog";

/// Sends from the master's host addresses. It has ports only while it sends, so that it blocks no node's start.
class WatchdogTransport final : public Transport {
 public:
  explicit WatchdogTransport(const RuntimeConfig& config) : addresses_(config) {}

  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override {
    for (NetworkIndex network = 0; network < addresses_.get_network_count(); ++network) {
      std::optional<UdpSocket>& socket = sockets_[network];
      if (!socket) {
        socket.emplace(SocketAddress{.host = addresses_.get_local_address(network).host},
                       UdpSocketOptions{.batch_size = 0, .allows_unassigned_address = true});
      }
      if (const std::optional<SocketAddress> address = addresses_.get_peers(network).find_address(destination)) {
        socket->send_datagram(*address, datagram, traffic_class);
      }
    }
    return read_system_time();
  }

  void close_sockets() { sockets_ = {}; }

 private:
  AddressBook addresses_;
  std::array<std::optional<UdpSocket>, kMaxNetworkCount> sockets_;
};

void* map_shared_memory(std::size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map the watchdog's page");
  return address;
}

void configure_child(const RuntimeConfig& config, std::span<char*> command_line) {
  // A terminal or a service manager signals both processes, and the watchdog must outlast the master.
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    std::signal(signal_number, SIG_IGN);
  }
  // A stopped watchdog would otherwise never end.
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);
  ::prctl(PR_SET_NAME, kProcessName);
  for (char* argument : command_line) {
    std::strncpy(argument, argument == command_line.front() ? kProcessName : "", std::strlen(argument));
  }
  // The thread that writes the text log exists only in the parent.
  spdlog::set_level(spdlog::level::off);
  minimize_timer_slack();
  // A child inherits no lock. The master reports a failure of its own.
  lock_memory();
  if (config.realtime_priority > 0) {
    // It must be able to preempt a decision thread that loops on its core.
    if (!set_realtime_priority(config.realtime_priority + 1)) {
      set_realtime_priority(config.realtime_priority);
    }
  }
}

}  // namespace

WatchdogProcess::WatchdogProcess(const MasterDaemonConfig& config, const KeyRing& keys, std::span<char*> command_line)
    : memory_(new (map_shared_memory(sizeof(SharedMemory))) SharedMemory) {
  pthread_mutexattr_t attributes{};
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&memory_->liveness_mutex, &attributes);
  ::pthread_mutex_lock(&memory_->liveness_mutex);
  std::array<int, 2> ends{};
  check_system_call(::pipe(ends.data()), "pipe");
  const FileDescriptor pipe_read_end(ends[0]);
  pipe_write_end_ = FileDescriptor(ends[1]);
  process_id_ = ::fork();
  if (process_id_ < 0) {
    spdlog::warn("cannot start the watchdog: {}", std::strerror(errno));
  } else if (process_id_ == 0) {
    pipe_write_end_ = FileDescriptor();
    try {
      configure_child(config.runtime, command_line);
      run_watchdog(config, keys, pipe_read_end);
    } catch (const std::exception& error) {
      ::dprintf(STDERR_FILENO, "%s: %s\n", kProcessName, error.what());
      std::_Exit(EXIT_FAILURE);
    }
    std::_Exit(EXIT_SUCCESS);
  }
}

WatchdogProcess::~WatchdogProcess() {
  report_exit();
  if (process_id_ > 0) {
    ::kill(process_id_, SIGCONT);
    ::waitpid(process_id_, nullptr, 0);
  }
  ::munmap(memory_, sizeof(SharedMemory));
}

void WatchdogProcess::report_exit() {
  if (pipe_write_end_.get() >= 0) {
    ::pthread_mutex_unlock(&memory_->liveness_mutex);
    pipe_write_end_ = FileDescriptor();
  }
}

bool WatchdogProcess::has_failed() const {
  siginfo_t change{};
  return process_id_ < 0 ||
         ::waitid(P_PID, static_cast<id_t>(process_id_), &change, WEXITED | WSTOPPED | WNOHANG | WNOWAIT) != 0 ||
         change.si_pid != 0;
}

void WatchdogProcess::run_watchdog(const MasterDaemonConfig& config, const KeyRing& keys,
                                   const FileDescriptor& pipe_read_end) {
  WatchdogTransport transport(config.runtime);
  Endpoint endpoint(config.master.id, keys, transport, read_system_time());
  endpoint.set_watchdog_role();
  const TagAuthenticator authenticator(config.master.id, keys);
  Watchdog watchdog(config.master.area, memory_->page, authenticator, endpoint);
  std::array descriptors{pollfd{.fd = pipe_read_end.get()}};
  bool has_master_ended = false;
  while (watchdog.poll_master({.time = read_system_time(), .monotonic = read_monotonic_time()}, has_master_ended)) {
    transport.close_sockets();
    if (has_master_ended) {
      std::this_thread::sleep_for(watchdog.get_poll_interval());
    } else {
      const timespec deadline = to_timespec(read_monotonic_time() + watchdog.get_max_sleep());
      has_master_ended = ::pthread_mutex_clocklock(&memory_->liveness_mutex, CLOCK_MONOTONIC, &deadline) != ETIMEDOUT ||
                         (wait_for_events(descriptors, {}) && descriptors[0].revents != 0);
    }
  }
}

}  // namespace wabp
