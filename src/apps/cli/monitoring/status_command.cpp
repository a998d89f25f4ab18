#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/monitor/substation_files.hpp"
#include "operations/monitor/text_output.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDefaultRowLimit = 10;

struct StatusOptions {
  std::string path;
  bool is_json = false;
  bool lists_all = false;
};

/// An invalid zone in the files must not hide the status of the running masters.
MasterClients find_status_masters(const std::string& path) {
  try {
    return find_masters(path);
  } catch (const InputError& error) {
    if (std::optional<MasterClients> masters = find_substation_masters(path)) {
      return std::move(*masters);
    }
    MasterClients masters = find_masters(path, kNoZone);
    fmt::print(stderr, "wabp: {}; the zones of the files are ignored\n", error.what());
    return masters;
  }
}

ExitStatus print_status(const StatusOptions& options) {
  const OrderedJson document = fetch_areas(find_status_masters(options.path));
  fmt::print("{}", options.is_json ? format_json(document, 2) + "\n"
                                   : format_areas(document, options.lists_all ? SIZE_MAX : kDefaultRowLimit));
  const bool has_holders = std::none_of(document["areas"].begin(), document["areas"].end(),
                                        [](const OrderedJson& area) { return area["holder"].is_null(); });
  return has_holders ? ExitStatus::success : ExitStatus::violation;
}

CommandHandler configure_status(CLI::App& parser) {
  const auto options = std::make_shared<StatusOptions>();
  add_deployment_option(parser, options->path);
  parser.add_flag("--json", options->is_json, "Print JSON");
  parser.add_flag("--all", options->lists_all, "List every unprotected zone and unreachable substation");
  parser.footer("The exit status is 1 if an area has no known holder.");
  return [options] { return print_status(*options); };
}

const CommandRegistration kStatusCommand("status", "Show each area's authority, alarms and unprotected zones",
                                         configure_status);

}  // namespace
}  // namespace wabp
