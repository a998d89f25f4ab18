#include "apps/cli/command.hpp"
#include "common/core/errors.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

struct KeygenOptions {
  std::string name;
  std::string output_file;
};

ExitStatus create_key(const KeygenOptions& options) {
  const OperatorKey key = generate_operator_key(options.name);
  const std::string file = options.output_file.empty() ? options.name + ".key" : options.output_file;
  if (std::filesystem::exists(file)) {
    throw InputError(fmt::format("{}: the file exists", file));
  }
  write_operator_key(file, key);
  fmt::print(stderr, "Wrote {}. Add this name and key to `operators` of the operator's areas in plan.json:\n", file);
  fmt::print("{}\n", format_toml_value(make_operator_config(key)));
  return ExitStatus::success;
}

CommandHandler configure_keygen(CLI::App& parser) {
  const auto options = std::make_shared<KeygenOptions>();
  parser.add_option("name", options->name, "The operator's name in the audit trail")->required();
  parser.add_option("-o,--output", options->output_file, "The private key file; by default NAME.key");
  return [options] { return create_key(*options); };
}

const CommandRegistration kKeygenCommand("keygen", "Create an operator's key", configure_keygen);

}  // namespace
}  // namespace wabp
