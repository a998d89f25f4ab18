#include "platform/storage/threaded_log_service.hpp"

#include <dirent.h>
#include <fmt/core.h>
#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "common/core/errors.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/storage/directory_marker.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "protocol/replication/log_worker.hpp"
#include "protocol/replication/queued_log_service.hpp"

namespace wabp {
namespace {

constexpr int kSubstationCacheSizeKib = 64;
/// How long a killed predecessor may take to release the directory's lock.
constexpr Duration kLockTimeout = 150ms;
/// A predecessor keeps running for as long as its substation is disturbed.
constexpr Duration kReplacementLockTimeout = 24h;
constexpr Duration kLockRetryInterval = 5ms;
/// How long start-up waits to learn whether the directory is locked, in case the disk is stalled.
constexpr Duration kStartTimeout = 400ms;
/// An idle worker still checks its files at this interval.
constexpr Duration kMaxIdleTime = 1s;

/// `was_low` adds hysteresis, because a write-ahead log grows and shrinks.
bool is_space_low(const std::filesystem::space_info& space, std::optional<double> min_free_mib, bool was_low) {
  constexpr double kBytesPerMib = 1 << 20;
  const double threshold_mib =
      min_free_mib.value_or(std::min(1024.0, static_cast<double>(space.capacity) / kBytesPerMib / 10));
  return static_cast<double>(space.available) / kBytesPerMib < threshold_mib * (was_low ? 1.1 : 1);
}

Incarnation draw_incarnation() {
  std::random_device device;
  return Incarnation{std::uniform_int_distribution<std::uint64_t>()(device)};
}

/// Creates a data directory and holds its exclusive lock.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory) : access_(get_log_file_access(directory)) {}

  std::filesystem::path get_directory() const { return access_->directory.find_path(); }

  /// Returns false if another process holds the lock. Throws StoreError on a disk error.
  bool try_lock() {
    const std::filesystem::path directory = get_directory();
    if (!handle_ || !is_same_file(::dirfd(handle_.get()), directory)) {
      std::error_code error;
      if (std::filesystem::create_directories(directory, error)) {
        sync_directory(directory / "..");
      }
      handle_.reset(::opendir(directory.c_str()));
      if (!handle_) {
        throw StoreError(fmt::format("cannot open the directory: {}", error ? error.message() : std::strerror(errno)));
      }
    }
    access_->directory.track_directory(::dirfd(handle_.get()));
    return ::flock(::dirfd(handle_.get()), LOCK_EX | LOCK_NB) == 0;
  }

 private:
  std::shared_ptr<LogFileAccess> access_;
  std::unique_ptr<DIR, int (*)(DIR*)> handle_{nullptr, ::closedir};
};

class LockedLogStore final : public SqliteLogStore {
 public:
  LockedLogStore(DirectoryLock& lock, const std::filesystem::path& data_directory, int cache_size_kib)
      : SqliteLogStore(data_directory, AccessMode::read_write, cache_size_kib), lock_(lock) {}

  LogState open_log() override {
    require_lock();
    return SqliteLogStore::open_log();
  }

  void read_without_writing(const SnapshotReader& reader) override {
    require_lock();
    SqliteLogStore::read_without_writing(reader);
  }

 private:
  void require_lock() {
    if (!lock_.try_lock()) {
      throw StoreError("another process uses the data directory");
    }
  }

  DirectoryLock& lock_;
};

class ThreadedLogService final : public QueuedLogService {
 public:
  ThreadedLogService(const LogRole& role, const std::filesystem::path& data_directory,
                     std::optional<double> min_free_disk_mib, bool waits_for_lock = false)
      : QueuedLogService(role),
        min_free_disk_mib_(min_free_disk_mib),
        lock_timeout_(waits_for_lock ? kReplacementLockTimeout : kLockTimeout),
        lock_(data_directory),
        store_(lock_, data_directory,
               role.peer_master ? SqliteLogStore::kDefaultCacheSizeKib : kSubstationCacheSizeKib),
        worker_(role, store_, get_channel(), draw_incarnation(), [data_directory](const StoreError& error) {
          spdlog::error("log in {}: {}", data_directory.string(), error.what());
        }) {
    if (role.peer_master) {
      get_channel().appended_entries.prefault_pages();
      get_channel().inbound_messages.prefault_pages();
    }
    ::sem_init(&wakeup_, 0, 0);
    std::future<bool> is_directory_in_use = is_directory_in_use_.get_future();
    start_thread();
    if (!waits_for_lock && is_directory_in_use.wait_for(kStartTimeout) == std::future_status::ready &&
        is_directory_in_use.get()) {
      stop_thread();
      throw UnavailableResourceError(
          fmt::format("{}: another process uses this data directory", data_directory.string()));
    }
  }

  ~ThreadedLogService() override {
    exit_marker_ = create_directory_marker(lock_.get_directory(), kExitMarkerOffset);
    stop_thread();
    if (const LogStatus status = get_status(); status.synced_count < status.appended_count) {
      spdlog::error("log in {}: {} queued entries could not be written and are lost", lock_.get_directory().string(),
                    status.appended_count - status.synced_count);
    }
  }

 private:
  void schedule_worker(bool has_input) override {
    if (has_input) {
      ::sem_post(&wakeup_);
    }
  }

  void start_thread() {
    sigset_t all_signals;
    sigset_t previous_mask;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
    thread_ = std::thread([this] { run_thread(); });
    ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  }

  void stop_thread() {
    is_stopping_ = true;
    ::sem_post(&wakeup_);
    thread_.join();
    ::sem_destroy(&wakeup_);
  }

  void run_thread() {
    ::pthread_setname_np(::pthread_self(), "log");
    // Under SCHED_BATCH, waking this thread never preempts the decision thread that wakes it.
    const sched_param parameters{};
    ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &parameters);
    get_channel().operation_number = std::numeric_limits<std::uint64_t>::max();
    is_directory_in_use_.set_value(is_locked_elsewhere());
    for (Timestamp next_space_check_at; !is_stopping_;) {
      const Timestamp now{read_monotonic_time()};
      if (now >= next_space_check_at) {
        next_space_check_at = now + kMaxIdleTime;
        check_disk_space();
      }
      wait_until(std::min(worker_.run_step(now), now + kMaxIdleTime).time_since_epoch());
    }
    worker_.flush_entries();
  }

  void check_disk_space() {
    LogChannel& channel = get_channel();
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(lock_.get_directory(), error);
    // A file system without a size limit reports a capacity of 0.
    const bool is_known = !error && space.capacity > 0;
    channel.free_disk_bytes = is_known ? static_cast<std::int64_t>(space.available) : -1;
    channel.is_disk_low = is_known && is_space_low(space, min_free_disk_mib_, channel.is_disk_low);
  }

  bool is_locked_elsewhere() {
    try {
      for (const Duration deadline = read_monotonic_time() + lock_timeout_;
           !is_stopping_ && read_monotonic_time() < deadline && !lock_.try_lock();) {
        std::this_thread::sleep_for(kLockRetryInterval);
      }
      // An exiting predecessor keeps the lock while the disk stalls. The worker retries until it is released.
      return !find_directory_marker(lock_.get_directory(), kExitMarkerOffset, kExitMarkerOffset) && !lock_.try_lock();
    } catch (const StoreError&) {
      return false;  // The worker retries, and reports the error.
    }
  }

  void wait_until(Duration deadline) {
    const timespec timeout = to_timespec(deadline);
    if (deadline > read_monotonic_time()) {
      ::sem_clockwait(&wakeup_, CLOCK_MONOTONIC, &timeout);
    }
    while (::sem_trywait(&wakeup_) == 0) {
    }
  }

  std::optional<double> min_free_disk_mib_;
  Duration lock_timeout_;
  FileDescriptor exit_marker_;
  DirectoryLock lock_;
  LockedLogStore store_;
  LogWorker worker_;
  sem_t wakeup_{};
  std::atomic<bool> is_stopping_ = false;
  std::promise<bool> is_directory_in_use_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<LogService> open_log_service(const MasterConfig& config, const std::filesystem::path& data_directory,
                                             std::optional<double> replication_mbit_s, LogCatalog catalog,
                                             const LogMonitoring& monitoring) {
  LogRole role = make_log_role(config, std::move(catalog));
  role.replication_mbit_s = replication_mbit_s.value_or(role.replication_mbit_s);
  role.event_feed = monitoring.event_feed;
  return std::make_unique<ThreadedLogService>(role, data_directory, monitoring.min_free_disk_mib);
}

std::unique_ptr<LogService> open_log_service(const SubstationConfig& config,
                                             const std::filesystem::path& data_directory, bool waits_for_lock,
                                             LogCatalog catalog, const LogMonitoring& monitoring) {
  LogRole role = make_log_role(config, std::move(catalog));
  role.event_feed = monitoring.event_feed;
  return std::make_unique<ThreadedLogService>(role, data_directory, monitoring.min_free_disk_mib, waits_for_lock);
}

}  // namespace wabp
