#include "protocol/authority/epoch_lead.hpp"

#include <gtest/gtest.h>

#include "protocol/authority/serial.hpp"
#include "protocol/authority/test_area.hpp"

namespace wabp {
namespace {

class EpochLeadTest : public testing::Test {
 protected:
  /// Returns the lead after the node with the index `node` has reported an epoch that is `ahead` of the clock.
  Duration report_epoch(std::size_t node, Duration ahead) {
    lead.on_report(static_cast<NodeId>(node), {make_serial<Epoch>(area.get_time() + ahead, 0)});
    lead.update_lead(area.get_time(), Duration{});
    return lead.get_lead();
  }

  TestArea area;
  EpochLead lead{area.get_config()};
};

TEST_F(EpochLeadTest, FollowsOneSubstationForTwoSecondsAndTwoWithoutThatLimit) {
  EXPECT_EQ(report_epoch(0, 0ms), 0s);
  EXPECT_EQ(report_epoch(0, 1300ms), 2s);
  EXPECT_EQ(report_epoch(0, 2h), 2s);
  EXPECT_EQ(report_epoch(1, 1h), 1h + 1s);
}

TEST_F(EpochLeadTest, FollowsThePeerButNoAbsurdValue) {
  lead.on_report(static_cast<NodeId>(area.get_primary()), {Epoch{UINT64_MAX}, kMaxEpochLead + 1s});
  EXPECT_EQ(report_epoch(area.get_secondary(), 1h), 1h + 1s);
}

TEST_F(EpochLeadTest, SubstationDropsALeadAndAnEpochThatNoMasterShares) {
  constexpr std::size_t kSubstation = 11;
  area.run_for(500ms);
  SubstationAuthority& substation = area.get_substation(kSubstation);
  const Epoch high_epoch = make_serial<Epoch>(area.get_time() + 1h, 0);
  substation.on_epoch_lead(1h, area.get_time());
  substation.adopt_epoch(high_epoch);
  area.run_for(900ms);
  substation.on_epoch_lead(0s, area.get_time());
  EXPECT_EQ(substation.get_current_epoch(), high_epoch);
  area.run_for(200ms);
  substation.on_epoch_lead(0s, area.get_time());
  EXPECT_EQ(area.run_decision(kSubstation), 3ms);
  EXPECT_EQ(substation.get_epoch_knowledge().highest_epoch, high_epoch);
}

}  // namespace
}  // namespace wabp
