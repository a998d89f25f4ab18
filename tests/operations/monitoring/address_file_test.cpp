#include "node/substation/substation_status.hpp"
#include "operations/admin/node_admin.hpp"
#include "operations/monitoring/logged_area.hpp"

namespace wabp {
namespace {

TEST(AddressFile, NodeThatCannotWriteItIsFoundOnlyWhileItRuns) {
  struct AlarmStatus {
    Timestamp time;
    AlarmSet alarms;
  };
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "http.address");
  {
    const NodeAdmin<AlarmStatus> admin(
        {}, directory.get_path(), [](AlarmStatus&) {}, [](auto&) { return HttpRoutes{}; });
    for (int attempt = 0; attempt < 3000 && !read_published_address(directory.get_path()); ++attempt) {
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_NE(read_published_address(directory.get_path()).value_or(SocketAddress{}).port, 0);
  }
  EXPECT_FALSE(read_published_address(directory.get_path()));
}

TEST(AddressFile, IsPublishedAgainAfterItsDirectoryWasDeleted) {
  const TemporaryDirectory root;
  const std::filesystem::path directory = root.get_path() / "data";
  const NodeAdmin<SubstationStatus> admin(
      {}, directory, [](SubstationStatus&) {}, [](auto&) { return HttpRoutes{}; });
  for (int deletion_count = 0; deletion_count < 2; ++deletion_count) {
    std::filesystem::create_directory(directory);
    const auto is_published = [&] { return exists(directory / "http.address") && read_published_address(directory); };
    for (int attempt = 0; attempt < 3000 && !is_published(); ++attempt) {
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_TRUE(is_published()) << "after " << deletion_count << " deletions";
    std::error_code error;  // The node may publish the file again before the directory is removed.
    std::filesystem::remove_all(directory, error);
  }
}

}  // namespace
}  // namespace wabp
