#include "operations/admin/status_sampler.hpp"

#include <gtest/gtest.h>
#include <thread>

#include "node/master/master_status.hpp"
#include "node/substation/substation_status.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

TEST(StatusSampling, ASnapshotIsAsOldAsItsContent) {
  StatusSampler<int> sampler([count = 0](int& status) mutable { status = ++count; });
  std::this_thread::sleep_for(1100ms);
  EXPECT_THROW(sampler.get_current_status(), std::runtime_error);
  sampler.process_events({});
  EXPECT_EQ(sampler.get_current_status(), 2);
}

template <class Status>
void expect_no_snapshot_of_outdated_state() {
  Duration state_age{};
  StatusSampler<Status> sampler([&](Status& status) { status.time = read_system_time() - state_age; });
  const Timestamp first_time = sampler.refresh_status().time;
  state_age = 1min;
  sampler.process_events(read_system_time());
  EXPECT_EQ(sampler.get_next_deadline(), Timestamp{});
  EXPECT_EQ(sampler.refresh_status().time, first_time);
  // A negative age, as after a backward clock step, is recent under any stall of the host.
  state_age = -1min;
  sampler.process_events(read_system_time());
  EXPECT_GT(sampler.refresh_status().time, first_time);
}

TEST(StatusSampling, StateFromBeforeAPauseIsSampledAgain) {
  expect_no_snapshot_of_outdated_state<MasterStatus>();
  expect_no_snapshot_of_outdated_state<SubstationStatus>();
}

}  // namespace
}  // namespace wabp
