#include "platform/storage/log_files.hpp"

#include <dirent.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <map>
#include <mutex>

#include "protocol/replication/log_store.hpp"

namespace wabp {
namespace {

/// Extension of a directory of damaged files whose entries are not all in the log yet.
constexpr const char* kPendingExtension = ".pending";

}  // namespace

std::filesystem::path resolve_log_file(const std::filesystem::path& directory, std::size_t index) {
  const std::filesystem::path database = directory / kLogFileNames[0];
  std::error_code error;
  if (is_symlink(database, error)) {
    if (std::filesystem::path target = canonical(database, error); !error) {
      return target += std::string_view(kLogFileNames.at(index)).substr(std::strlen(kLogFileNames[0]));
    }
  }
  return directory / kLogFileNames.at(index);
}

LogFileVersions read_log_file_versions(const std::filesystem::path& data_directory) {
  LogFileVersions versions;
  for (std::size_t index = 0; index < kLogFileNames.size(); ++index) {
    struct stat status {};
    if (::stat(resolve_log_file(data_directory, index).c_str(), &status) != 0 && errno != ENOENT) {
      throw StoreError(fmt::format("cannot access {}: {}", kLogFileNames[index], std::strerror(errno)));
    }
    versions.identities[index] = {status.st_dev, status.st_ino};
    if (index < versions.contents.size()) {
      versions.contents[index] = {status.st_size, status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec};
    }
  }
  return versions;
}

std::shared_ptr<LogFileAccess> get_log_file_access(const std::filesystem::path& data_directory) {
  static std::mutex mutex;
  static std::map<std::filesystem::path, std::shared_ptr<LogFileAccess>> accesses;
  const std::scoped_lock lock(mutex);
  std::erase_if(accesses, [](const auto& item) { return item.second.use_count() == 1; });
  // A relative path stays relative, because the working directory may be moved too.
  auto& access = accesses[(data_directory / kLogFileNames[0]).lexically_normal()];
  if (!access) {
    access = std::make_shared<LogFileAccess>(data_directory);
  }
  return access;
}

std::filesystem::path quarantine_log(const std::filesystem::path& data_directory) {
  std::vector<const char*> names;
  std::ranges::copy_if(kLogFileNames, std::back_inserter(names),
                       [&](const char* name) { return exists(data_directory / name); });
  // An interrupted move continues in the same directory, because an entry can span the database and the WAL.
  std::filesystem::path target;
  const auto is_target_used = [&] {
    return exists(data_directory / target.stem()) ||
           std::ranges::any_of(names, [&](const char* name) { return exists(target / name); });
  };
  for (int number = 1; target.empty() || is_target_used(); ++number) {
    target = data_directory / fmt::format("corrupt-{}{}", number, kPendingExtension);
  }
  create_directory(target);
  // A relative link would not survive the move.
  if (const auto database = data_directory / kLogFileNames[0]; is_symlink(database) && exists(database)) {
    create_symlink(canonical(database), target / kLogFileNames[0]);
    sync_directory(target);
    remove(database);
    std::erase(names, kLogFileNames[0]);
  }
  for (const char* name : names) {
    std::filesystem::rename(data_directory / name, target / name);
  }
  sync_directory(target);
  sync_directory(data_directory);
  return target;
}

std::vector<std::filesystem::path> list_pending_salvages(const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(data_directory), {});
  std::erase_if(paths, [](const std::filesystem::path& path) { return path.extension() != kPendingExtension; });
  return paths;
}

void mark_salvaged(const std::filesystem::path& pending_directory) {
  std::filesystem::rename(pending_directory, pending_directory.parent_path() / pending_directory.stem());
}

void sync_directory(const std::filesystem::path& directory) {
  const std::unique_ptr<DIR, int (*)(DIR*)> handle(::opendir(directory.c_str()), ::closedir);
  if (!handle || ::fsync(::dirfd(handle.get())) != 0) {
    throw StoreError(fmt::format("cannot sync {}: {}", directory.string(), std::strerror(errno)));
  }
}

}  // namespace wabp
