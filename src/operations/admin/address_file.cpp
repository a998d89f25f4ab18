#include "operations/admin/address_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <fstream>

#include "platform/storage/directory_marker.hpp"
#include "platform/storage/log_files.hpp"

namespace wabp {
namespace {

constexpr const char* kFileName = "http.address";
constexpr std::int64_t kPortCount = 65536;

}  // namespace

FileDescriptor publish_address(const std::filesystem::path& data_directory, const SocketAddress& address) {
  const std::filesystem::path file = get_log_file_access(data_directory)->directory.find_path() / kFileName;
  FileDescriptor descriptor(check_system_call(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), file));
  // Overwriting before truncating keeps the file's block, so this succeeds on a full disk.
  const std::string text = to_string(address) + "\n";
  const auto size = check_system_call(::write(descriptor.get(), text.data(), text.size()), file);
  check_system_call(::ftruncate(descriptor.get(), size), file);
  check_system_call(::flock(descriptor.get(), LOCK_EX | LOCK_NB), file);
  return descriptor;
}

FileDescriptor publish_address_as_marker(const std::filesystem::path& data_directory, const SocketAddress& address) {
  return create_directory_marker(get_log_file_access(data_directory)->directory.find_path(),
                                 address.host * kPortCount + address.port);
}

bool is_address_file_linked(const FileDescriptor& descriptor) {
  struct stat status {};
  return ::fstat(descriptor.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 0;
}

std::optional<SocketAddress> read_published_address(const std::filesystem::path& data_directory) {
  const std::filesystem::path file = data_directory / kFileName;
  const FileDescriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  if (descriptor.get() < 0 || ::flock(descriptor.get(), LOCK_SH | LOCK_NB) == 0 || !(std::ifstream(file) >> text)) {
    const auto offset = find_directory_marker(data_directory, 1, (INADDR_BROADCAST + std::int64_t{1}) * kPortCount - 1);
    return offset ? std::optional(SocketAddress{.host = static_cast<std::uint32_t>(*offset / kPortCount),
                                                .port = static_cast<std::uint16_t>(*offset % kPortCount)})
                  : std::nullopt;
  }
  return resolve_address(text);
}

}  // namespace wabp
