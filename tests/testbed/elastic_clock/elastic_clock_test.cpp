#include "testbed/clock/elastic_clock.hpp"

#include <gtest/gtest.h>
#include <semaphore.h>
#include <condition_variable>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "common/core/coverage.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "testbed/clock/clock_page.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {
namespace {

TEST(ElasticTimeScaleTest, RunsAtTheHostsRateUpToItsLimitAndConvertsEarlierTimes) {
  const auto scale = std::make_unique<ElasticTimeScale>(10s);
  scale->raise_limit(10s, 11s);
  scale->raise_limit(10500ms, 12s);
  scale->raise_limit(10600ms, 11s);
  scale->raise_limit(12s + 1024ms, 20s);
  EXPECT_EQ(scale->to_elastic_time(11500ms), 11500ms);
  EXPECT_EQ(scale->to_elastic_time(12s + 512ms), 12s + 500us);
  EXPECT_EQ(scale->to_elastic_time(13s + 1024ms), 13s + 1ms);
}

class ElasticClockTest : public testing::Test {
 protected:
  /// Returns a process that has made a timed wait, and then calls `step` repeatedly.
  ChildProcess start_worker(const std::function<void()>& step = [] { std::this_thread::sleep_for(1ms); }) {
    ChildProcess worker = ChildProcess::fork_function("worker", [&]() -> int {
      std::this_thread::sleep_for(10ms);
      socket.send_datagram(socket.get_local_address(), {});
      while (true) {
        step();
      }
    });
    receive_timestamp();
    return worker;
  }

  Timestamp receive_timestamp() {
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 1min);
    const std::span<const ReceivedDatagram> batch = socket.receive_batch();
    return batch.empty() ? kNever : batch.front().received_at;
  }

  /// Returns the elastic time that passes in `host_duration`, during which the calling thread is blocked.
  static Duration sleep_in_host_time(Duration host_duration) {
    const Duration started_at = read_monotonic_time();
    ::usleep(host_duration / 1us);
    return read_monotonic_time() - started_at;
  }

  Duration stall_worker() {
    const ChildProcess worker = start_worker();
    worker.send_signal(SIGSTOP);
    return sleep_in_host_time(300ms);
  }

  UdpSocket socket{SocketAddress{}};
};

TEST_F(ElasticClockTest, IsHeldWhileAProcessIsStalled) { EXPECT_LT(stall_worker(), 50ms); }

TEST_F(ElasticClockTest, KeepsTheBootTimeWhileItIsHeld) {
  const ClockReading before = SystemClock().read_clock();
  stall_worker();
  const ClockReading after = SystemClock().read_clock();
  EXPECT_NE(before.boot_id, 0U);
  EXPECT_EQ(after.boot_id, before.boot_id);
  EXPECT_LT(std::chrono::abs(after.get_boot_time() - before.get_boot_time()), kMaxBridgedStep);
}

TEST_F(ElasticClockTest, RunsOnWithoutAPausedKilledOrBlockedProcess) {
  const std::array workers{start_worker(), start_worker(), start_worker([] { ::pause(); })};
  workers[0].send_signal(SIGSTOP);
  workers[1].send_signal(SIGKILL);
  const Duration started_at = read_host_monotonic_time();
  std::this_thread::sleep_for(100ms);
  EXPECT_LT(read_host_monotonic_time() - started_at, 50ms * ElasticTimeScale::kHoldRateDivisor);
}

TEST_F(ElasticClockTest, ConvertsAReceiveTimestampFromBeforeAHold) {
  stall_worker();
  const ChildProcess worker = start_worker();
  const Timestamp sent_at = read_system_time();
  socket.send_datagram(socket.get_local_address(), {});
  worker.send_signal(SIGSTOP);
  sleep_in_host_time(300ms);
  const Timestamp received_at = receive_timestamp();
  EXPECT_GE(received_at, sent_at);
  EXPECT_LE(received_at, read_system_time());
}

TEST_F(ElasticClockTest, EachWaitEndsAtItsDeadlineAfterAHold) {
  constexpr Duration kTimeout = 30ms;
  std::map<std::string, std::function<void()>> waits;
  waits["sleep"] = [&] { std::this_thread::sleep_for(kTimeout); };
  waits["poll"] = [&] { ::poll(nullptr, 0, kTimeout / 1ms); };
  waits["future"] = [&] { std::promise<void>().get_future().wait_for(kTimeout); };
  waits["condition variable"] = [&] {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable().wait_for(lock, kTimeout, [] { return false; });
  };
  waits["mutex"] = [&] {
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    ::pthread_mutex_lock(&mutex);
    const timespec deadline = to_timespec(read_monotonic_time() + kTimeout);
    EXPECT_EQ(::pthread_mutex_clocklock(&mutex, CLOCK_MONOTONIC, &deadline), ETIMEDOUT);
  };
  waits["semaphore"] = [&] {
    sem_t semaphore{};
    ::sem_init(&semaphore, 0, 0);
    const timespec deadline = to_timespec(read_monotonic_time() + kTimeout);
    ::sem_clockwait(&semaphore, CLOCK_MONOTONIC, &deadline);
  };
  stall_worker();
  std::this_thread::sleep_for(kTimeout);
  for (const auto& [name, wait] : waits) {
    const Duration started_at = read_monotonic_time();
    wait();
    EXPECT_GE(read_monotonic_time() - started_at, kTimeout) << name;
    EXPECT_LT(read_monotonic_time() - started_at, 2 * kTimeout) << name;
  }
}

}  // namespace
}  // namespace wabp
