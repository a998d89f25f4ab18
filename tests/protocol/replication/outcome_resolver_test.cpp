#include "protocol/replication/log_cluster.hpp"

namespace wabp {
namespace {

class UnconfirmedOutcome : public testing::Test, protected LogCluster {
 protected:
  UnconfirmedOutcome() { open_window(); }

  void open_window() {
    run_for(1s);
    window_number = static_cast<int>(to_tick(now).time_since_epoch().count());
  }

  void close_window() {
    run_for(110ms);
    get_service(kPrimary).append_entry(OutcomeEntry{kPrimary, make_numbered_decision(window_number).window});
    run_for(1s);
  }

  bool is_proven_late() {
    run_for(1s);
    return get_entries(kStandby).contains(
        encode_entry(OutcomeEntry{kSubstation, make_numbered_decision(window_number).window, Outcome::late}));
  }

  int window_number = 0;
};

TEST_F(UnconfirmedOutcome, BecomesLateIfTheUnbrokenLogHasNoExecution) {
  get_service(kSubstation).append_entry(make_command_entry(window_number, Verdict::past_deadline));
  close_window();
  EXPECT_TRUE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, BecomesLateIfTheSubstationRestartedBeforeTheWindow) {
  restart_node(kSubstation);
  open_window();
  close_window();
  EXPECT_TRUE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfTheLogHasTheExecution) {
  get_service(kSubstation).append_entry(make_command_entry(window_number));
  close_window();
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfACrashLostTheExecution) {
  get_service(kSubstation).append_entry(make_command_entry(window_number));
  kill_node(kSubstation);
  close_window();
  restart_node(kSubstation);
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfTheSubstationRestartedInsideTheWindow) {
  run_for(5ms);
  restart_node(kSubstation);
  close_window();
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfOnlyAnUntrustedClockDatedTheRestart) {
  for (const NodeId master : {kPrimary, kStandby}) {
    get_service(master).set_clock_state(false);
  }
  restart_node(kSubstation);
  open_window();
  for (const NodeId master : {kPrimary, kStandby}) {
    get_service(master).set_clock_state(true);
  }
  close_window();
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfAClockThatWasBehindDatedTheRestart) {
  window_number += 60'000;
  run_for(100ms);
  restart_node(kSubstation);
  run_for(1s);
  now += 60s;
  close_window();
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfTheWindowPrecedesABackwardClockStep) {
  window_number += 60'000;
  close_window();
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateWhileTheExecutionWaitsForAStalledDisk) {
  get_disk(kSubstation).set_stalled(true);
  get_service(kSubstation).append_entry(make_command_entry(1));
  run_for(5ms);
  get_service(kSubstation).append_entry(make_command_entry(window_number));
  close_window();
  get_disk(kSubstation).set_stalled(false);
  EXPECT_FALSE(is_proven_late());
}

TEST_F(UnconfirmedOutcome, IsNotLateIfAFullQueueDroppedTheExecution) {
  while (get_status(kSubstation).dropped_count == 0) {
    get_service(kSubstation).append_entry(make_command_entry(1));
  }
  get_service(kSubstation).append_entry(make_command_entry(window_number));
  ASSERT_EQ(get_status(kSubstation).dropped_count, 2);
  close_window();
  EXPECT_FALSE(is_proven_late());
}

}  // namespace
}  // namespace wabp
