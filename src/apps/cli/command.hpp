#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace wabp {

enum class ExitStatus : int { success = 0, violation = 1, bad_input = 2, invalid_run = 3 };

using CommandHandler = std::function<ExitStatus()>;

/// A subcommand of `wabp`. Each *_command.cpp defines one at namespace scope, which registers it.
struct CommandRegistration {
  /// Declares the subcommand's options on its parser and returns the function that runs it.
  using ConfigureFunction = CommandHandler (*)(CLI::App& parser);

  CommandRegistration(const char* command_name, const char* command_description, ConfigureFunction configure_function)
      : name(command_name), description(command_description), configure_parser(configure_function) {
    get_registry().push_back(this);
  }

  static std::vector<const CommandRegistration*>& get_registry() {
    static std::vector<const CommandRegistration*> registry;
    return registry;
  }

  const char* name;
  const char* description;
  ConfigureFunction configure_parser;
};

}  // namespace wabp
