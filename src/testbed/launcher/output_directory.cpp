#include "testbed/launcher/output_directory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <array>

#include "core/errors.hpp"
#include "testbed/launcher/command_timing.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerName = ".wabp-run";
/// `wabp plan` writes the same names, and a deployment's keys and logs cannot be replaced.
constexpr std::array kDeploymentNames{"nodes", "plan.json"};

void check_no_deployment(const fs::path& directory) {
  for (const char* name : kDeploymentNames) {
    if (fs::exists(directory / name) && !fs::exists(directory / kMarkerName)) {
      throw InputError(fmt::format("{} exists and was not written by `wabp run`; choose another output directory",
                                   (directory / name).string()));
    }
  }
}

void remove_earlier_output(const fs::path& directory) {
  for (const char* name : kDeploymentNames) {
    fs::remove_all(directory / name);
  }
  fs::remove(directory / "report.json");
  fs::remove(directory / "report.html");
  fs::remove(directory / kCommandTimingFileName);
  fs::create_directories(directory / "record");
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / "record")) {
    if (entry.path().extension() == ".record") {
      fs::remove(entry.path());
    }
  }
}

}  // namespace

FileDescriptor claim_output_directory(const fs::path& directory, bool is_shared) try {
  fs::create_directories(directory);
  check_no_deployment(directory);
  FileDescriptor lock(
      check_system_call(::open((directory / kMarkerName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644), "open"));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
    remove_earlier_output(directory);
  } else if (!is_shared) {
    throw InputError(fmt::format("the output directory {} is in use by another run", directory.string()));
  }
  if (is_shared) {
    check_system_call(::flock(lock.get(), LOCK_SH), "flock");
  }
  return lock;
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot use the output directory {}: {}", directory.string(), error.code().message()));
}

}  // namespace wabp
