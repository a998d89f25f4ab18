#include <fmt/core.h>
#include <cstdio>
#include <map>

#include "apps/cli/command.hpp"
#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

ExitStatus run_command_line(int argc, char** argv) {
  CLI::App parser("Wide-area backup protection", "wabp");
  parser.set_version_flag("--version", WABP_VERSION);
  parser.require_subcommand(0, 1);
  std::map<const CLI::App*, CommandHandler> handlers;
  auto commands = CommandRegistration::get_registry();
  std::ranges::sort(commands, {}, [](const CommandRegistration* command) { return std::string_view(command->name); });
  for (const CommandRegistration* command : commands) {
    CLI::App* subcommand = parser.add_subcommand(command->name, command->description);
    handlers[subcommand] = command->configure_parser(*subcommand);
  }
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? ExitStatus::success : ExitStatus::bad_input;
  }
  if (parser.get_subcommands().empty()) {
    fmt::print(stderr, "{}", parser.help());
    return ExitStatus::bad_input;
  }
  return handlers.at(parser.get_subcommands().front())();
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  try {
    const wabp::ExitStatus status = wabp::run_command_line(argc, argv);
    wabp::flush_standard_output();
    return static_cast<int>(status);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "wabp: %s\n", error.what());
    const bool is_input_error = dynamic_cast<const wabp::InputError*>(&error) != nullptr;
    return static_cast<int>(is_input_error ? wabp::ExitStatus::bad_input : wabp::ExitStatus::invalid_run);
  }
}
