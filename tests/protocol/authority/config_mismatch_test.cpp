#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

class MismatchedStandby : public AreaFixture {
 protected:
  /// Cuts one path of `holder`, and expects a handover only once four substations no longer reject `standby`.
  void expect_mismatch_to_outweigh_cut(std::size_t holder, std::size_t standby) {
    for (const bool has_mismatch : {true, false}) {
      for (const int substation : {5, 6, 7, 8}) {
        area.get_master(standby).set_config_mismatch(static_cast<NodeId>(substation), has_mismatch);
      }
      area.set_both_directions({holder}, {kTarget}, kCutPath);
      area.run_for(2s);
      EXPECT_EQ(area.find_holder(), has_mismatch ? holder : standby);
    }
  }
};

TEST_F(MismatchedStandby, GainsNoAuthorityFromOneCutPath) { expect_mismatch_to_outweigh_cut(kPrimary, kSecondary); }

TEST_F(MismatchedStandby, RegainsNoAuthorityFromOneCutPathAfterAnOrderedHandover) {
  ASSERT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  area.run_for(1s);
  expect_mismatch_to_outweigh_cut(kSecondary, kPrimary);
}

}  // namespace
}  // namespace wabp
