#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"
#include "testbed/process/lateness_recorder.hpp"
#include "testbed/process/worker_process.hpp"

namespace wabp {
namespace {

using TextMessage = std::variant<std::string>;

TEST(ChildProcess, PassesTheEnvironmentAndReturnsTheStatus) {
  const TemporaryDirectory directory;
  ChildProcess child = ChildProcess::spawn_program(
      {{"/bin/sh", "-c", "echo $HOME; exit 7"}, {"HOME=replaced"}, directory.get_path() / "output"});
  EXPECT_EQ(describe_wait_status(child.wait_for_exit()), "exited with status 7");
  EXPECT_EQ(directory.read_file("output"), "replaced\n");
}

TEST(ChildProcess, ThrowsForAMissingProgram) {
  const TemporaryDirectory directory;
  EXPECT_THROW(ChildProcess::spawn_program({{directory.get_path() / "missing"}, {}, directory.get_path() / "output"}),
               std::system_error);
}

TEST(ControlChannel, DeliversLargeMessagesInOrderBeforeItCloses) {
  const std::vector<std::string> sent{"first", std::string(1'000'000, 'x'), ""};
  WorkerProcess worker = WorkerProcess::fork_worker("sender", [&](ControlChannel& channel) {
    for (const std::string& text : sent) {
      channel.send_message(TextMessage{text});
    }
    return EXIT_SUCCESS;
  });
  std::vector<std::string> received;
  while (!worker.channel.is_closed()) {
    worker.channel.wait_for_input(1s);
    worker.channel.receive_messages<TextMessage>([&](const std::string& text) { received.push_back(text); });
  }
  EXPECT_TRUE(received == sent);
}

TEST(ControlChannel, ClosesAtAnUnknownMessage) {
  auto [sender, receiver] = ControlChannel::create_pair();
  sender.send_message(std::variant<std::string, int>{1});
  receiver.receive_messages<TextMessage>([](const std::string& text) { ADD_FAILURE() << text; });
  EXPECT_TRUE(receiver.is_closed());
}

TEST(LatenessRecorder, ReportsQuantilesAndMergesOverlappingStalls) {
  LatenessRecorder recorder;
  for (int microseconds = 1; microseconds <= 998; ++microseconds) {
    recorder.record_action(Timestamp{}, Timestamp{microseconds * 1us});
  }
  recorder.record_action(Timestamp{10ms}, Timestamp{15ms});
  recorder.record_action(Timestamp{12ms}, Timestamp{16ms});
  const LatenessSummary summary = recorder.make_summary("component");
  EXPECT_EQ(summary.sample_count, 1000);
  EXPECT_NEAR(to_milliseconds(summary.p50), 0.5, 0.025);
  EXPECT_NEAR(to_milliseconds(summary.p999), 4, 0.2);
  EXPECT_EQ(summary.max, 5ms);
  ASSERT_EQ(recorder.stalls.size(), 1);
  EXPECT_EQ(recorder.stalls[0].duration, 6ms);
}

}  // namespace
}  // namespace wabp
