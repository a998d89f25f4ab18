#include "testbed/launcher/node_disk.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <thread>

#include "platform/runtime/file_descriptor.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

TEST(NodeDiskTest, EmptiesADiskWhileAReaderCreatesFilesInIt) {
  const TemporaryDirectory directory;
  const NodeDisk disk(NodeId{}, directory.get_path());
  disk.prepare_restart(DiskMode::keep, 0);
  const std::jthread reader([path = directory.get_path() / "data/log.sqlite-shm"](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const FileDescriptor file(::open(path.c_str(), O_CREAT | O_RDWR, 0600));
    }
  });
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const std::filesystem::path old_file = directory.write_file("data/old", "");
    ASSERT_NO_THROW(disk.prepare_restart(DiskMode::empty, seed));
    ASSERT_FALSE(std::filesystem::exists(old_file));
  }
}

}  // namespace
}  // namespace wabp
