#include <gtest/gtest.h>

#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

/// Both ends of a line hold the unlimited bound of an earlier external fault, and feed a new fault of phase A.
/// One sample unit is 0.125 pu, and the load is 0.5 pu.
class TimeDomainDifferentialTest : public testing::Test {
 protected:
  TimeDomainDifferentialTest() {
    for (TerminalRecord& end : ends) {
      end.direction = Direction::forward;
      end.cores = CoreEvidence{.bits = to_underlying(CoreFlag::external) | to_underlying(CoreFlag::unpolarized),
                               .distorted_phases = 1};
      end.samples = CurrentSamples{.exponent = 8};
      end.checkpoints.resize(3);
      end.checkpoints.back() = {.change_offset_ms = 32, .currents = {.exponent = 5, .mantissas = {64}}};
    }
    set_samples(0, {100, 70, 30});
    set_samples(1, {40, 28, 12});
  }

  void set_samples(std::size_t end_index, const std::array<std::int8_t, kLatestTickCount>& values) {
    for (std::size_t age = 0; age < values.size(); ++age) {
      ends.at(end_index).samples.value().latest[age][0] = values[age];
    }
  }
  bool is_restrained() const {
    const std::array records{&ends.front(), &ends.back()};
    return find_core_restraint(records).bounds[0] > 0;
  }

  std::array<TerminalRecord, 2> ends;
};

TEST_F(TimeDomainDifferentialTest, NewInfeedAtBothEndsLiftsTheBound) { EXPECT_FALSE(is_restrained()); }

TEST_F(TimeDomainDifferentialTest, ThroughCurrentInOneOfThreeTicksKeepsTheBound) {
  set_samples(1, {40, 28, -12});
  EXPECT_TRUE(is_restrained());
}

TEST_F(TimeDomainDifferentialTest, ChangeWithinTheLoadKeepsTheBound) {
  set_samples(0, {30, 30, 30});
  set_samples(1, {5, 5, 5});
  EXPECT_TRUE(is_restrained());
}

TEST_F(TimeDomainDifferentialTest, LargeEarlierCurrentKeepsTheBound) {
  ends.front().samples.value().earlier[0] = 80;
  EXPECT_TRUE(is_restrained());
}

TEST_F(TimeDomainDifferentialTest, NonlinearCoreKeepsTheBound) {
  ends.back().cores.value().bits |= 1U;
  EXPECT_TRUE(is_restrained());
}

}  // namespace
}  // namespace wabp
