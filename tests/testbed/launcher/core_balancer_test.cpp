#include "testbed/launcher/core_balancer.hpp"

#include <gmock/gmock.h>

namespace wabp {
namespace {

using testing::FieldsAre;

TEST(CoreBalancerTest, PairsTheLongestWaitsWithTheShortest) {
  EXPECT_THAT(plan_migrations({{0, 2ms}, {1, 300us}, {2, 5ms}, {3, 200us}, {4, 1ms}}),
              testing::ElementsAre(FieldsAre(2, 3), FieldsAre(0, 1)));
}

TEST(CoreBalancerTest, LeavesCoresWithSimilarWaitsAlone) {
  EXPECT_THAT(plan_migrations({{0, 150us}, {1, 400us}}), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
