#pragma once

#include <gmock/gmock.h>
#include <csignal>
#include <fstream>
#include <thread>

#include "platform/runtime/clock.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

/// Returns false if `is_done` stays false for a minute.
inline bool wait_until(const std::function<bool()>& is_done, Duration poll_interval = 10ms) {
  const Duration deadline = read_monotonic_time() + 1min;
  while (!is_done()) {
    if (read_monotonic_time() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return true;
}

/// Runs the built programs with their files in one temporary directory.
class ProgramTest : public testing::Test {
 protected:
  ChildProcess start_program(std::vector<std::string> arguments) const {
    arguments.front().insert(0, WABP_PROGRAM_DIRECTORY "/");
    return ChildProcess::spawn_program({.arguments = std::move(arguments), .output_file = get_path("output.log")});
  }

  void expect_exit_status(ChildProcess& process, int exit_status) const {
    EXPECT_EQ(describe_wait_status(process.wait_for_exit()), "exited with status " + std::to_string(exit_status))
        << read_output();
  }

  void run_program(std::vector<std::string> arguments, int expected_exit_status = 0) const {
    ChildProcess process = start_program(std::move(arguments));
    expect_exit_status(process, expected_exit_status);
  }

  std::filesystem::path get_path(const std::string& name) const { return directory.get_path() / name; }
  /// Returns what all programs have printed so far.
  std::string read_output() const { return directory.read_file("output.log"); }

  /// `events` is the content of a TOML array of inline tables.
  std::filesystem::path write_scenario(int duration_ms, const std::string& events,
                                       const std::string& grid_keys = "substations = 12") const {
    return directory.write_file("scenario.toml", "seed = 3\nduration_ms = " + std::to_string(duration_ms) +
                                                     "\nevent = [" + events + "]\n[grid]\n" + grid_keys +
                                                     "\n[network]\ndelay_ms = [2, 4]\n");
  }

  /// Returns the live processes whose command lines name a file under `relative_path` in this test's directory.
  std::vector<pid_t> find_processes(const std::string& relative_path = "") const {
    std::vector<pid_t> process_ids;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      std::ifstream file(entry.path() / "cmdline");
      if (std::string text; std::getline(file, text) && text.find(get_path(relative_path)) != std::string::npos) {
        process_ids.push_back(std::stoi(entry.path().filename()));
      }
    }
    return process_ids;
  }

  /// Throws std::runtime_error unless one of the run's processes has that name in `ps`.
  pid_t find_named_process(const std::string& name) const {
    for (const pid_t process_id : find_processes()) {
      if (std::string text; std::ifstream("/proc/" + std::to_string(process_id) + "/comm") >> text && text == name) {
        return process_id;
      }
    }
    throw std::runtime_error("no process is named " + name);
  }

  static void pause_process(pid_t process_id, Duration duration) {
    ::kill(process_id, SIGSTOP);
    std::this_thread::sleep_for(duration);
    ::kill(process_id, SIGCONT);
  }

  TemporaryDirectory directory;
};

}  // namespace wabp
