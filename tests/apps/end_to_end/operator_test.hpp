#pragma once

#include <nlohmann/json.hpp>
#include <regex>

#include "apps/end_to_end/program_test.hpp"

namespace wabp {

/// Gives an operator's commands for the deployment in the directory "run".
class OperatorTest : public ProgramTest {
 protected:
  /// Returns a discarded value if the command printed no JSON.
  nlohmann::json query_run(std::vector<std::string> arguments, const std::string& path = "run") const {
    arguments.insert(arguments.begin(), WABP_PROGRAM_DIRECTORY "/wabp");
    arguments.insert(arguments.end(), {get_path(path), "--json"});
    std::filesystem::remove(get_path("query.json"));
    ChildProcess::spawn_program({.arguments = arguments, .output_file = get_path("query.json")}).wait_for_exit();
    // Warnings go to the same file.
    const std::string output = std::regex_replace(directory.read_file("query.json"), std::regex("wabp: .*\n"), "");
    return nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  }

  void send_order(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "wabp");
    arguments.insert(arguments.end(),
                     {get_path("run"), "--key", get_path("run/operator.key"), "--timeout-ms", "60000"});
    run_program(arguments);
  }
};

}  // namespace wabp
