#include <fmt/format.h>

#include "planning/planner/revision_fixture.hpp"
#include "platform/files/directory_transaction.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

/// Uses strace to make one system call of a command fail, or to kill the command at it.
class InterruptedChange : public RevisionTest {
 protected:
  InterruptedChange() {
    grid_path = directory.get_path();
    write_ring({"North", "East", "South", "West"});
    plan_grid();
    const std::string file = "run/nodes/East/config.toml";
    directory.write_file(file, directory.read_file(file) + "[admin]\ntoken_file = \"east.token\"\n");
    directory.write_file("run/nodes/East/data/log.sqlite", "the log of East");
    directory.write_file("run/nodes/West/data/log.sqlite", "the log of West");
  }

  void write_ring(const std::array<std::string, 4>& names) const {
    directory.write_file("substations.csv", fmt::format("name,x_km,y_km\n{},0,60\n{},60,0\n{},0,-60\n{},-60,0\n",
                                                        names[0], names[1], names[2], names[3]));
    directory.write_file("lines.csv", fmt::format("name,from,to\nL1,{0},{1}\nL2,{1},{2}\nL3,{2},{3}\nL4,{3},{0}\n",
                                                  names[0], names[1], names[2], names[3]));
  }

  /// Renames one node, removes one and adds one.
  std::vector<std::string> prepare_revision() const {
    write_ring({"North", "Orient", "South", "Occident"});
    return {"wabp", "plan", grid_path, "--output", get_path("run"), "--rename", "East", "Orient"};
  }

  /// Returns false if `command` has fewer than `call_number` such calls.
  bool run_with_fault(std::vector<std::string> command, const std::string& system_call, const std::string& fault,
                      int call_number) const {
    command.front().insert(0, WABP_PROGRAM_DIRECTORY "/");
    command.insert(command.begin(), {"/usr/bin/strace", "-o", get_path("calls.log"), "-e", "trace=" + system_call, "-e",
                                     fmt::format("inject={}:{}:when={}", system_call, fault, call_number)});
    ChildProcess::spawn_program({.arguments = command, .output_file = get_path("output.log")}).wait_for_exit();
    const std::string calls = directory.read_file("calls.log");
    return calls.find("(INJECTED)") != std::string::npos || calls.find("SIGKILL") != std::string::npos;
  }

  /// Interrupts `command` at each of its writes, syncs and renames in turn, each time in the present state of the
  /// directory, and calls `check_recovery`.
  void for_each_interruption(const std::vector<std::string>& command, const std::function<void()>& check_recovery) {
    std::filesystem::rename(get_path("run"), get_path("original"));
    for (const auto& [system_call, fault] :
         {std::pair("write", "error=ENOSPC"), std::pair("fsync", "error=EIO"), std::pair("/^rename", "signal=KILL")}) {
      int call_number = 1;
      for (;; ++call_number) {
        SCOPED_TRACE(fmt::format("{} at call {} of {}", fault, call_number, system_call));
        std::filesystem::remove_all(get_path("run"));
        std::filesystem::remove(get_path("output.log"));
        std::filesystem::copy(get_path("original"), get_path("run"), std::filesystem::copy_options::recursive);
        if (!run_with_fault(command, system_call, fault, call_number)) {
          break;
        }
        check_recovery();
        ASSERT_FALSE(HasFailure());
      }
      ASSERT_GT(call_number, 6) << read_output();
    }
  }

  void expect_valid_node_files() const {
    run_program({"wabp", "plan", "--verify", get_path("run")});
    EXPECT_THAT(read_output(), testing::Not(HasSubstr("not written from")));
  }
};

TEST_F(InterruptedChange, ARepeatedRevisionKeepsEditsKeysLogsAndTheRolloutList) {
  const PeerKey key = read_key_file(get_path("run/nodes/East/keys.toml")).front();
  const std::vector<std::string> command = prepare_revision();
  const std::string dry_run = plan_grid({"--rename", "East", "Orient", "--dry-run"});
  const std::size_t list_start = dry_run.find("New files for 2 masters");
  ASSERT_NE(list_start, std::string::npos) << dry_run;
  const std::string rollout_list = dry_run.substr(list_start, dry_run.find("Dry run") - list_start);
  for_each_interruption(command, [&] {
    EXPECT_TRUE(read_plan().contains("ids"));
    if (read_output().find(rollout_list) == std::string::npos) {
      run_program(command);
    }
    EXPECT_THAT(read_output(), HasSubstr(rollout_list));
    EXPECT_THAT(directory.read_file("run/nodes/Orient/config.toml"), HasSubstr("east.token"));
    EXPECT_EQ(read_key_file(get_path("run/nodes/Orient/keys.toml")).front(), key);
    EXPECT_EQ(directory.read_file("run/nodes/Orient/data/log.sqlite"), "the log of East");
    EXPECT_EQ(directory.read_file("run/retired/West/data/log.sqlite"), "the log of West");
    EXPECT_FALSE(std::filesystem::exists(get_path("run/retired/West/keys.toml")));
    EXPECT_EQ(read_node_files().size(), 6);
    expect_valid_node_files();
  });
}

TEST_F(InterruptedChange, ARepeatedSwapOfKeysTakesEffectOnce) {
  run_program({"wabp", "rotate-keys", "add", get_path("run")});
  const PeerKey key = read_key_file(get_path("run/nodes/East/keys.toml")).front();
  const std::vector<std::string> command{"wabp", "rotate-keys", "swap", get_path("run"), "--skip-deployment-check"};
  for_each_interruption(command, [&] {
    if (read_output().find("Rewrote") == std::string::npos) {
      run_program(command);
    }
    EXPECT_EQ(read_key_file(get_path("run/nodes/East/keys.toml")).front().key, key.alternate_key);
    expect_valid_node_files();
  });
}

TEST_F(InterruptedChange, AnotherCommandCompletesItAndStops) {
  ASSERT_TRUE(run_with_fault({"wabp", "rotate-keys", "add", get_path("run")}, "/^rename", "signal=KILL", 10));
  run_program({"wabp", "plan", "--verify", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("`wabp rotate-keys add` has not finished"));
  run_program({"wabp", "rotate-keys", "swap", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("`wabp rotate-keys swap` was not run"));
  expect_valid_node_files();
}

TEST_F(InterruptedChange, AnEditAfterTheInterruptionIsNotOverwritten) {
  const std::vector<std::string> command = prepare_revision();
  for (int call_number = 1; !std::filesystem::exists(get_path("run/unfinished-change.json")); ++call_number) {
    ASSERT_TRUE(run_with_fault(command, "/^rename", "signal=KILL", call_number));
  }
  const std::string file = "run/nodes/North/config.toml";
  const std::string text = directory.read_file(file) + "[admin]\n";
  directory.write_file(file, text);
  run_program(command, 2);
  EXPECT_THAT(read_output(), HasSubstr("North/config.toml was edited"));
  EXPECT_EQ(directory.read_file(file), text);
  std::filesystem::remove(get_path(file));
  run_program(command);
  expect_valid_node_files();
}

TEST_F(InterruptedChange, TwoChangesDoNotRunAtOnce) {
  const FileContents files = read_node_files();
  const DirectoryTransaction other_change(get_path("run"));
  run_program(prepare_revision(), 2);
  run_program({"wabp", "rotate-keys", "add", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("is changing it"));
  EXPECT_EQ(read_node_files(), files);
}

TEST_F(InterruptedChange, AFailedWriteToStandardOutputIsAnError) {
  ChildProcess process =
      ChildProcess::spawn_program({.arguments = {"/bin/sh", "-c", R"(exec "$0/wabp" plan --verify "$1" >/dev/full)",
                                                 WABP_PROGRAM_DIRECTORY, get_path("run")},
                                   .output_file = get_path("output.log")});
  expect_exit_status(process, 3);
  EXPECT_THAT(read_output(), HasSubstr("standard output: cannot write"));
}

}  // namespace
}  // namespace wabp
