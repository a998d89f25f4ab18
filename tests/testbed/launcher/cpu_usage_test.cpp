#include "testbed/launcher/cpu_usage.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace wabp {
namespace {

TEST(CpuUsage, DividesTheTimeBetweenTwoSamplesAmongStatesAndGroups) {
  const CpuSample first{{{"user", 10s}, {"idle", 50s}, {"steal", 1s}}, {{1, 2s}, {2, 3s}}};
  const CpuSample last{{{"user", 13s}, {"idle", 56s}, {"steal", 2s}}, {{1, 3s}, {3, 500ms}}};
  std::map<std::string, double> values;
  for (const auto& [name, value] : compute_cpu_usage(first, last, {{"daemon", {1, 2, 3}}})) {
    values[name] = value;
  }
  const std::map<std::string, double> expected{{"steal_time_ms", 1000},
                                               {"cpu_user_percent", 30},
                                               {"cpu_idle_percent", 60},
                                               {"cpu_steal_percent", 10},
                                               {"cpu_daemon_percent", 15}};
  EXPECT_EQ(values, expected);
}

TEST(CpuUsage, SampleHasTheTimesOfThisHostAndProcess) {
  const CpuSample sample = read_cpu_sample({{"test", {::getpid()}}});
  EXPECT_GT(sample.state_times.at("user"), Duration{});
  EXPECT_GT(sample.process_times.at(::getpid()), Duration{});
}

}  // namespace
}  // namespace wabp
