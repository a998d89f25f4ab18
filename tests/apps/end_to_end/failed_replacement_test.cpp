#include "apps/end_to_end/storm_deployment_test.hpp"
#include "platform/replacement/replacement_channel.hpp"
#include "support/full_pipe.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class FailedReplacement : public StormDeploymentTest {
 protected:
  void SetUp() override {
    StormDeploymentTest::SetUp();
    start_storm();
    config_file = get_config_path(get_node(plan, plan.areas[0].substations[0]));
    config = read_substation_config(config_file);
    original_ids = find_processes(config_file);
  }

  void TearDown() override {
    for (const pid_t process_id : find_processes(config_file)) {
      ::kill(process_id, SIGKILL);
    }
  }

  void replace_node(int expected_exit_status) const {
    run_program({"wabp-substation", "--replace", "--detach", config_file}, expected_exit_status);
  }

  /// Returns the node's only process, once the masters have heard it for longer than their timeout.
  pid_t wait_for_working_process() const {
    EXPECT_TRUE(wait_until([&] { return find_processes(config_file).size() == 1; })) << read_output();
    std::this_thread::sleep_for(600ms);
    EXPECT_TRUE(wait_until([&] {
      return query_area()["alarms"].dump().find("substation_unreachable") == std::string::npos;
    })) << read_output();
    return find_processes(config_file).at(0);
  }

  /// Returns a replacement that raises `signal_number` after it has received the snapshot.
  ChildProcess start_failing_replacement(int signal_number) const {
    return ChildProcess::fork_function("replacement", [&] {
      ReplacementClient client(config.runtime.listen_address);
      return client.receive_snapshot(60s, [] {}).empty() ? EXIT_FAILURE : std::raise(signal_number);
    });
  }

  std::filesystem::path config_file;
  SubstationDaemonConfig config;
  std::vector<pid_t> original_ids;
};

TEST_F(FailedReplacement, RunningProcessContinuesIfItsReplacementEndsOrHangsAfterTheSnapshot) {
  for (const int signal_number : {SIGKILL, SIGSTOP}) {
    EXPECT_EQ(start_failing_replacement(signal_number).wait_for_exit(), SIGKILL);
    EXPECT_EQ(wait_for_working_process(), original_ids.at(0));
  }
  replace_node(0);
  const pid_t process_id = wait_for_working_process();
  EXPECT_NE(process_id, original_ids.at(0));
  // Otherwise the caller's terminal would signal it.
  EXPECT_EQ(::getsid(process_id), process_id);
}

TEST_F(FailedReplacement, ReplacementNeedsNoNameServerAfterTheRunningProcessHasStopped) {
  for (PeerAddress& peer : config.runtime.peers) {
    peer.address.insert(peer.address.rfind(':'), ".invalid");
  }
  write_config_file(config_file, config);
  ChildProcess replacement = ChildProcess::spawn_program(
      {.arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp-substation", "--replace", "--detach", config_file},
       .environment = make_preload_environment(WABP_PROGRAM_DIRECTORY "/../tests/libfailing_lookup.so"),
       .output_file = get_path("output.log")});
  expect_exit_status(replacement, 0);
  EXPECT_NE(wait_for_working_process(), original_ids.at(0));
}

TEST_F(FailedReplacement, ConcurrentInterruptedAndForeignReplacementsLeaveTheRunningProcess) {
  {
    const ReplacementClient other_replacement(config.runtime.listen_address);
    replace_node(1);
    EXPECT_THAT(read_output(), HasSubstr("is in progress"));
  }
  ::kill(original_ids.at(0), SIGSTOP);
  {
    const ChildProcess command = start_program({"wabp-substation", "--replace", "--detach", config_file});
    EXPECT_TRUE(wait_until([&] { return find_processes(config_file).size() == 3; }));
  }
  EXPECT_TRUE(wait_until([&] { return find_processes(config_file) == original_ids; }));
  ::kill(original_ids.at(0), SIGCONT);

  config.runtime.plan_id = "another";
  config.substation.zones[0].name = "other plant";
  write_config_file(config_file, config);
  replace_node(2);
  EXPECT_THAT(read_output(), HasSubstr("could come to mean other plant"));
  EXPECT_EQ(wait_for_working_process(), original_ids.at(0));
}

TEST_F(FailedReplacement, BlockedStandardErrorDelaysNoTakeover) {
  const FullPipe pipe(get_path("pipe"));
  ChildProcess command = ChildProcess::spawn_program(
      {.arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp-substation", "--replace", "--detach", config_file},
       .output_file = get_path("pipe")});
  ASSERT_TRUE(wait_until([&] { return command.poll_exit() == 0; }));
  EXPECT_NE(wait_for_working_process(), original_ids.at(0));
}

TEST(ReplacementClientTest, GivesUpIfTheRunningProcessNeverStops) {
  const std::string address = "test-" + std::to_string(::getpid());
  ReplacementListener listener(address);
  const auto accept_replacement = [&] { listener.process_events({}); };
  EXPECT_THAT([&] { ReplacementClient(address).receive_snapshot(1s, accept_replacement); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("did not stop within 1 s")));
  EXPECT_FALSE(listener.poll_replacement());
}

}  // namespace
}  // namespace wabp
