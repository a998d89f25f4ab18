#include "testbed/output/output_directory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <array>
#include <cstring>
#include <fstream>
#include <vector>

#include "common/core/errors.hpp"
#include "platform/files/directory_transaction.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerName = ".wabp-run";
/// `wabp plan` writes the same names, and a deployment's keys and logs cannot be replaced.
constexpr std::array kDeploymentNames{"nodes", "plan.json"};

/// Returns the file `name` of each node in `directory` that has one.
std::vector<fs::path> find_node_files(const fs::path& directory, const char* name) {
  std::vector<fs::path> files;
  if (fs::is_directory(directory / "nodes")) {
    for (const fs::directory_entry& node : fs::directory_iterator(directory / "nodes")) {
      if (fs::exists(node.path() / name)) {
        files.push_back(node.path() / name);
      }
    }
  }
  return files;
}

bool contains_text(const fs::path& file, std::string_view text) {
  std::ifstream stream(file);
  if (!stream) {
    throw InputError(fmt::format("{}: {}", file.string(), std::strerror(errno)));
  }
  return std::string(std::istreambuf_iterator<char>(stream), {}).find(text) != std::string::npos;
}

/// A simulation of release 0.5.0 or earlier left no marker.
bool was_used_by_run(const fs::path& directory) {
  return fs::exists(directory / kMarkerName) ||
         (fs::exists(directory / "record/simulation.record") && find_node_files(directory, "keys.toml").empty());
}

void check_replaceable(const fs::path& directory) {
  check_no_deployment(directory);
  for (const char* name : kDeploymentNames) {
    if (fs::exists(directory / name) && !was_used_by_run(directory)) {
      throw InputError(
          fmt::format("{} exists and was not written by `wabp run` or `wabp simulate`; choose another output directory",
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
    if (entry.path().extension() == ".record" || entry.path().extension() == ".stream") {
      fs::remove(entry.path());
    }
  }
}

}  // namespace

void check_no_deployment(const fs::path& directory) {
  const auto refuse_file = [](const fs::path& file) {
    throw InputError(
        fmt::format("{} is part of a deployment that `wabp plan` wrote; choose another directory", file.string()));
  };
  DirectoryTransaction::check_finished(directory);
  // The plan of a run has neither the planner's assessment nor a plan_id. The files are not parsed, so that one with a
  // syntax error is kept too.
  if (const fs::path file = directory / "plan.json"; fs::exists(file) && contains_text(file, R"("summary":)")) {
    refuse_file(file);
  }
  for (const fs::path& file : find_node_files(directory, "config.toml")) {
    if (contains_text(file, "\nplan_id")) {
      refuse_file(file);
    }
  }
}

FileDescriptor claim_output_directory(const fs::path& directory, bool is_shared, bool keeps_files) try {
  fs::create_directories(directory);
  check_replaceable(directory);
  FileDescriptor lock(
      check_system_call(::open((directory / kMarkerName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644), "open"));
  if (!keeps_files && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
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
