#include <thread>

#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/event_omissions.hpp"
#include "operations/monitor/event_sequence.hpp"
#include "operations/monitor/text_output.hpp"
#include "operations/monitor/trace_export.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/adapters/comtrade/comtrade_writer.hpp"
#include "platform/files/file_writer.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

struct ExplainOptions {
  std::string id;
  std::string path;
  bool is_json = false;
  bool is_csv = false;
  std::filesystem::path report_stem;
  std::filesystem::path comtrade_stem;
  std::optional<double> frequency_hz;

  bool needs_event() const { return is_csv || !report_stem.empty() || !comtrade_stem.empty(); }
};

/// Waits for the entries of a fault that has only just happened.
AreaEvent wait_for_event(const MasterClients& masters, const FaultHistory& fault) {
  constexpr Duration kPollInterval = 250ms;
  constexpr Duration kMaxArrivalTime = kEventLagTime + kMaxRecordingLength + kMaxRecordingHoldTime + 1s;
  const std::vector<HistorySource> sources = get_area_sources(masters, to_underlying(fault.catalog->get_area().id));
  for (Duration waited{};; waited += kPollInterval) {
    AreaEvent event = read_area_event(sources, fault);
    const bool may_arrive = std::chrono::abs(read_system_time() - fault.window.start) < kMaxArrivalTime &&
                            waited < kMaxArrivalTime && event.history.list_offline_logs().size() < sources.size();
    if (!may_arrive || (event.history.is_complete() && find_unmerged_substations(event).empty())) {
      return event;
    }
    if (waited == Duration{}) {
      fmt::print(stderr, "Waiting up to {} s for the rest of the event\n", kMaxArrivalTime / 1s + 1);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void print_omissions(const MasterClients& masters, const AreaEvent& event) {
  std::vector<OrderedJson> statuses;
  const std::vector<std::string> offline_masters = event.history.list_offline_logs();
  for (const MasterClient& master : masters) {
    if (master.get_catalog().get_area().id == event.fault.catalog->get_area().id &&
        std::ranges::count(offline_masters, master.get_name()) == 0) {
      statuses.push_back(master.fetch_status());
    }
  }
  for (const std::string& warning : describe_omissions(event, statuses)) {
    fmt::print(stderr, "wabp: {}\n", warning);
  }
}

std::string resolve_stem(std::filesystem::path stem, const std::string& id) {
  if (std::filesystem::is_directory(stem)) {
    return stem / id;
  }
  return stem.extension() == ".cfg" || stem.extension() == ".csv" ? stem.replace_extension() : stem;
}

void export_record(ComtradeRecord record, const std::string& stem, const ExplainOptions& options) {
  if (record.frequency_hz == 0) {
    if (!options.frequency_hz && !std::filesystem::exists(std::filesystem::path(options.path) / "plan.json")) {
      throw InputError(fmt::format(
          "{} has no plan.json and its logs no recording, so the COMTRADE record needs --frequency-hz", options.path));
    }
    record.frequency_hz = options.frequency_hz ? *options.frequency_hz : read_plan_file(options.path).grid.frequency_hz;
  }
  write_comtrade(stem, record);
  for (const std::string& note : record.notes) {
    fmt::print(stderr, "wabp: {}\n", note);
  }
  fmt::print(stderr, "Wrote {0}.cfg and {0}.dat\n", stem);
}

void export_event(const AreaEvent& event, const ExplainOptions& options) {
  if (options.is_csv) {
    fmt::print("{}", format_event_sequence(event));
  }
  if (!options.report_stem.empty()) {
    const std::string stem = resolve_stem(options.report_stem, options.id);
    try {
      write_file_atomically(stem + ".csv", format_event_sequence(event));
    } catch (const std::system_error& error) {
      throw InputError(error.what());
    }
    fmt::print(stderr, "Wrote {}.csv\n", stem);
    std::optional<ComtradeRecord> record;
    try {
      record = make_trace_record(event);
    } catch (const InputError& error) {
      // A refusal for lack of frames has a sequence of events, but no samples.
      fmt::print(stderr, "wabp: {}, so {}.cfg and {}.dat were not written\n", error.what(), stem, stem);
    }
    if (record) {
      export_record(std::move(*record), stem, options);
    }
  }
  if (!options.comtrade_stem.empty()) {
    export_record(make_trace_record(event), resolve_stem(options.comtrade_stem, options.id), options);
  }
}

ExitStatus print_explanation(const ExplainOptions& options) {
  const Window window = parse_decision_id(options.id);
  const MasterClients masters =
      find_masters(options.path, options.needs_event() ? std::nullopt : std::optional(window.zone));
  auto [history, fault] =
      search_fault([&](std::optional<ZoneId> zone) { return get_history_sources(masters, zone); }, window);
  print_history_warnings(history);
  if (!fault) {
    throw InputError(describe_missing_fault(history, window));
  }
  if (!options.is_csv) {
    const OrderedJson explanation = explain_fault(history, *fault);
    fmt::print("{}", options.is_json ? format_json(explanation, 2) + "\n" : format_explanation(explanation));
  }
  if (options.needs_event()) {
    const AreaEvent event = wait_for_event(masters, *fault);
    print_omissions(masters, event);
    export_event(event, options);
  }
  return ExitStatus::success;
}

CommandHandler configure_explain(CLI::App& parser) {
  const auto options = std::make_shared<ExplainOptions>();
  parser.add_option("id", options->id, "An id from `wabp decisions`")->required();
  add_deployment_option(parser, options->path);
  CLI::Option* json_flag = parser.add_flag("--json", options->is_json, "Print JSON");
  parser.add_flag("--csv", options->is_csv, "Print the area's sequence of events")->excludes(json_flag);
  parser.add_option("--report", options->report_stem, "Write that sequence to STEM.csv, and the COMTRADE record too")
      ->type_name("STEM");
  parser.add_option("--comtrade", options->comtrade_stem, "Write the currents and voltages to STEM.cfg and STEM.dat")
      ->type_name("STEM");
  parser
      .add_option("--frequency-hz", options->frequency_hz,
                  "Nominal frequency if the logs have no recording; by default the plan's")
      ->check(CLI::Range(1.0, 1000.0));
  return [options] { return print_explanation(*options); };
}

const CommandRegistration kExplainCommand("explain", "Show the frames, rule values and steps of a decision or refusal",
                                          configure_explain);

}  // namespace
}  // namespace wabp
