#pragma once

#include <gtest/gtest.h>

#include "protocol/authority/test_area.hpp"

namespace wabp {

/// Twelve substations on 3 ms paths, one second after a cold start. Substations 0 to 4 are witnesses.
class AreaFixture : public testing::Test {
 protected:
  static constexpr std::size_t kTarget = 11;
  static constexpr std::size_t kPrimary = 12;
  static constexpr std::size_t kSecondary = 13;
  static constexpr TestArea::Path kNormalPath{3ms};

  void SetUp() override {
    area.run_for(1s);
    ASSERT_EQ(area.find_holder(), kPrimary);
    ASSERT_EQ(count_handovers(), 0);
  }

  std::size_t count_handovers() const { return area.get_epoch_starts().size() - 1; }
  const TestArea::EpochStart& get_last_start() const { return area.get_epoch_starts().back(); }

  void set_node_paths(std::size_t node, const TestArea::Path& path) {
    area.set_both_directions({node}, area.get_nodes(), path);
  }

  /// Runs for `duration` and returns the part of it in which neither master held authority.
  Duration measure_vacancy(Duration duration) {
    constexpr Duration kStep = 100us;
    Duration vacancy{};
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      area.run_for(kStep);
      vacancy += area.find_holder() ? Duration{} : kStep;
    }
    return vacancy;
  }

  TestArea area;
};

}  // namespace wabp
