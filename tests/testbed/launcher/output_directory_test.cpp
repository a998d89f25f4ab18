#include "testbed/output/output_directory.hpp"

#include <gtest/gtest.h>

#include "common/core/errors.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

TEST(OutputDirectory, RemovesOnlyTheOutputOfAnEarlierRun) {
  const TemporaryDirectory directory;
  claim_output_directory(directory.get_path(), false);
  const auto record_file = directory.write_file("record/local.record", "old");
  const auto plan_file = directory.write_file("plan.json", "old");
  directory.write_file("notes.txt", "user data");
  claim_output_directory(directory.get_path(), false);
  EXPECT_FALSE(std::filesystem::exists(record_file));
  EXPECT_FALSE(std::filesystem::exists(plan_file));
  EXPECT_EQ(directory.read_file("notes.txt"), "user data");
}

TEST(OutputDirectory, RefusesToOverwriteADeployment) {
  const TemporaryDirectory directory;
  directory.write_file("plan.json", "deployed");
  EXPECT_THROW(claim_output_directory(directory.get_path(), false), InputError);
  EXPECT_THROW(claim_output_directory(directory.get_path(), true), InputError);
  EXPECT_EQ(directory.read_file("plan.json"), "deployed");
}

TEST(OutputDirectory, IsSharedOnlyByTheHostsOfOneRun) {
  const TemporaryDirectory directory;
  const FileDescriptor first_lock = claim_output_directory(directory.get_path(), true);
  directory.write_file("plan.json", "current");
  const FileDescriptor second_lock = claim_output_directory(directory.get_path(), true);
  EXPECT_THROW(claim_output_directory(directory.get_path(), false), InputError);
  EXPECT_EQ(directory.read_file("plan.json"), "current");
}

}  // namespace
}  // namespace wabp
