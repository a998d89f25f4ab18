#include <dlfcn.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <future>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/injection/injection_page.hpp"
#include "testbed/injection/shared_array.hpp"
#include "testbed/injection/undo_journal.hpp"
#include "testbed/launcher/test_datagram.hpp"
#include "testbed/process/child_process.hpp"

/// The injection library's definition of `function`.
#define INJECTED(function) reinterpret_cast<decltype(&::function)>(::dlsym(get_library().handle, #function))

namespace wabp {
namespace {

struct LoadedLibrary {
  LoadedLibrary() {
    ::setenv(kPageDescriptorVariable, std::to_string(pages.get_descriptor()).c_str(), 1);
    ::setenv(kPageIndexVariable, "1", 1);
    ::setenv(kUndoDirectoryVariable, undo_directory.get_path().c_str(), 1);
    handle = ::dlopen(WABP_PROGRAM_DIRECTORY "/../lib/wabp/libwabp-injection.so", RTLD_NOW);
  }

  SharedArray<InjectionPage> pages{2};
  TemporaryDirectory undo_directory;
  void* handle = nullptr;
};

LoadedLibrary& get_library() {
  static LoadedLibrary library;
  return library;
}

class InjectionTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(get_library().handle, nullptr) << ::dlerror(); }

  ssize_t write_text(std::string_view text, off_t offset) const {
    return INJECTED(pwrite64)(file.get(), text.data(), text.size(), offset);
  }

  /// Returns the injected clock minus the true one, rounded to minutes so that scheduling cannot affect it.
  static std::chrono::minutes measure_offset(clockid_t clock) {
    timespec injected_time{};
    timespec true_time{};
    INJECTED(clock_gettime)(clock, &injected_time);
    ::clock_gettime(clock, &true_time);
    return std::chrono::round<std::chrono::minutes>(from_timespec(injected_time) - from_timespec(true_time));
  }

  InjectionPage& page = *std::construct_at(&get_library().pages[1]);
  TemporaryDirectory data_directory;
  FileDescriptor file{::open(data_directory.write_file("log", "").c_str(), O_RDWR)};
  UdpSocket socket{SocketAddress{}};
};

TEST_F(InjectionTest, StepMovesOnlyTheRealtimeClock) {
  page.clock_error.store({.offset = 60min, .step_sum = 60min});
  EXPECT_EQ(measure_offset(CLOCK_REALTIME), 60min);
  EXPECT_EQ(measure_offset(CLOCK_MONOTONIC), 0min);
  EXPECT_EQ(measure_offset(CLOCK_BOOTTIME), 0min);
}

TEST_F(InjectionTest, DriftMovesBothClocks) {
  page.clock_error.store({.since = read_system_time() - 1000h, .drift_ppm = 1000});
  EXPECT_EQ(measure_offset(CLOCK_REALTIME), 60min);
  EXPECT_EQ(measure_offset(CLOCK_MONOTONIC), 60min);
  EXPECT_EQ(measure_offset(CLOCK_BOOTTIME), 60min);
}

TEST_F(InjectionTest, StepMovesReceiveTimestamps) {
  page.clock_error.store({.offset = 60min, .step_sum = 60min});
  socket.send_datagram(socket.get_local_address(), {});
  pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
  wait_for_events({&descriptor, 1}, 30s);
  struct {
    std::array<char, sizeof(cmsghdr)> header;
    timespec time;
  } control{};
  mmsghdr message{.msg_hdr = {.msg_control = &control, .msg_controllen = sizeof control}};
  ASSERT_EQ(INJECTED(recvmmsg)(socket.get_descriptor(), &message, 1, 0, nullptr), 1);
  EXPECT_EQ(std::chrono::round<std::chrono::minutes>(Timestamp{from_timespec(control.time)} - read_system_time()),
            60min);
}

TEST_F(InjectionTest, PowerLossUndoesEveryChangeSinceTheLastSync) {
  write_text("synced data", 0);
  ASSERT_EQ(INJECTED(fdatasync)(file.get()), 0);
  write_text("overwritten and extended", 3);
  ASSERT_EQ(INJECTED(ftruncate64)(file.get(), 1), 0);
  write_text("X", 1);
  ASSERT_EQ(data_directory.read_file("log"), "sX");
  UndoJournal(get_library().undo_directory.get_path()).undo_unsynced_writes(data_directory.get_path());
  EXPECT_EQ(data_directory.read_file("log"), "synced data");
}

TEST_F(InjectionTest, FullDiskRejectsWrites) {
  page.is_disk_full = true;
  EXPECT_EQ(write_text("data", 0), -1);
  EXPECT_EQ(errno, ENOSPC);
}

TEST_F(InjectionTest, StalledDiskBlocksASyncUntilItEnds) {
  page.is_disk_stalled = true;
  auto result = std::async(std::launch::async, INJECTED(fsync), file.get());
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  page.is_disk_stalled = false;
  EXPECT_EQ(result.get(), 0);
}

TEST_F(InjectionTest, KillsBetweenTwoSendsAndKeepsTheSecondDatagram) {
  const auto make_command = [](int target, std::chrono::milliseconds window_start) {
    return make_test_datagram(NodeId{9}, static_cast<NodeId>(target),
                              Command{.content = {.decision = {.window = {.start = Tick{window_start}}}}});
  };
  const std::array datagrams{make_command(1, 99ms), make_command(2, 100ms), make_command(3, 100ms)};
  page.trigger.master = NodeId{9};
  page.trigger.earliest_window_start = Tick{100ms};
  page.trigger.sent_count = 1;
  page.trigger.state = TriggerSlot::State::armed;
  ChildProcess master = ChildProcess::fork_function("master", [&] {
    const sockaddr_in address = to_native_address(socket.get_local_address());
    for (const auto& bytes : datagrams) {
      const auto send_function = INJECTED(sendto);
      send_function(socket.get_descriptor(), bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
                    sizeof address);
    }
    return EXIT_SUCCESS;
  });
  EXPECT_EQ(master.wait_for_exit(), SIGKILL);
  EXPECT_EQ(socket.receive_batch().size(), 2);
  ASSERT_EQ(page.trigger.state, TriggerSlot::State::fired);
  EXPECT_TRUE(std::ranges::equal(std::span(page.trigger.datagram).first(page.trigger.datagram_size), datagrams[2]));
}

}  // namespace
}  // namespace wabp
