#include <fmt/core.h>
#include <memory>

#include "apps/cli/command.hpp"
#include "common/core/errors.hpp"
#include "operations/monitor/text_output.hpp"
#include "planning/grid/ct_direction.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/scl/equipment_import.hpp"
#include "planning/scl/scl_reader.hpp"
#include "planning/scl/source_listing.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

struct ScdOptions {
  std::filesystem::path scd_file;
  std::filesystem::path config_file;
  std::filesystem::path mapping_file;
  EquipmentImportOptions import_options;
  bool prints_template = false;
  bool writes_config = false;
};

void print_mapping_template(const SubstationConfig& substation) {
  fmt::print("signal,name,source,polarity,control_block,positive_direction\r\n");
  for (const SignalTarget& target : list_signal_targets(substation)) {
    OrderedJson direction;
    if (target.kind == SignalKind::current || target.kind == SignalKind::second_core) {
      direction = describe_ct_direction(substation,
                                        *std::ranges::find(substation.terminals, target.name, &TerminalConfig::name));
    }
    fmt::print(
        "{}",
        format_csv_row(OrderedJson::array({get_name(target.kind), target.name, nullptr, nullptr, nullptr, direction})));
  }
}

void import_scd(const ScdOptions& options, const SclModel& model) {
  const SubstationDaemonConfig config = read_substation_config(options.config_file);
  const SignalMapping mapping =
      parse_signal_mapping(read_input_file(options.mapping_file), options.mapping_file, model, config.substation);
  const EquipmentImport result = import_equipment(model, mapping, config, options.import_options);
  for (const std::string& note : result.notes) {
    fmt::print(stderr, "{}\n", note);
  }
  if (!options.writes_config) {
    fmt::print("[equipment]\n{}", format_toml_table(result.equipment, "equipment."));
    return;
  }
  auto written = std::get<SubstationDaemonConfig>(read_config_as_written(options.config_file));
  written.equipment = result.equipment;
  write_config_file(options.config_file, written);
  fmt::print("Wrote {} signals to {}. Run `wabp plan --verify DIR --output DIR`, and commission them in shadow mode.\n",
             mapping.signals.size(), options.config_file.string());
}

ExitStatus run_scd(const ScdOptions& options) {
  if (options.prints_template) {
    print_mapping_template(read_substation_config(options.config_file).substation);
    return ExitStatus::success;
  }
  if (options.scd_file.empty() || options.config_file.empty() != options.mapping_file.empty()) {
    throw InputError("expected FILE, FILE with --config and --mapping, or --template with --config");
  }
  const SclModel model = parse_scl(read_input_file(options.scd_file), options.scd_file);
  if (options.mapping_file.empty()) {
    fmt::print("{}", format_source_listing(model));
  } else {
    import_scd(options, model);
  }
  return ExitStatus::success;
}

CommandHandler configure_scd(CLI::App& parser) {
  const auto options = std::make_shared<ScdOptions>();
  parser.add_option("FILE", options->scd_file, "An SCD file (IEC 61850-6). Without --mapping, its sources are listed");
  CLI::Option* config = parser.add_option("--config", options->config_file, "The substation's config.toml");
  CLI::Option* mapping =
      parser.add_option("--mapping", options->mapping_file, "A CSV table with the source of each signal in FILE");
  parser.add_flag("--template", options->prints_template, "Print a mapping without sources")
      ->needs(config)
      ->excludes(mapping);
  EquipmentImportOptions& import_options = options->import_options;
  parser.add_option("--interface", import_options.interface, "The network interface that receives Sampled Values")
      ->needs(mapping);
  parser.add_option("--goose-interface", import_options.goose_interface, "That of GOOSE, if it is another")
      ->needs(mapping);
  parser
      .add_flag("--replace-scales", import_options.replaces_scales,
                "Let a configured input get another polarity, or a source another device")
      ->needs(mapping);
  parser.add_flag("--write", options->writes_config, "Store the tables in --config instead of printing them")
      ->needs(mapping);
  return [options] { return run_scd(*options); };
}

const CommandRegistration kScdCommand("scd", "Import a substation's [equipment] from an SCD file", configure_scd);

}  // namespace
}  // namespace wabp
