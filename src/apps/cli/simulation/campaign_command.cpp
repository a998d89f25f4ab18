#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "apps/cli/command.hpp"
#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"
#include "platform/runtime/scheduling.hpp"
#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

constexpr int kCampaignFormatVersion = 1;
constexpr std::size_t kProgressRunInterval = 500;

struct CampaignCommandOptions {
  CampaignOptions campaign{.thread_count = static_cast<std::size_t>(count_available_cores())};
  std::optional<std::size_t> run_count;
  std::vector<std::string> class_names{"mixed"};
  std::filesystem::path output_directory;
  bool reports_misses = false;
};

void report_run(const CampaignCommandOptions& options, FailureClass failure_class, const CampaignRun& run) {
  std::vector<std::string> findings = run.failures;
  if (options.reports_misses) {
    findings.insert(findings.end(), run.misses.begin(), run.misses.end());
  }
  if (findings.empty()) {
    return;
  }
  const std::string file = options.output_directory / fmt::format("{}-{}.toml", get_name(failure_class), run.seed);
  write_file_atomically(file, fmt::format("# {}\n\n{}", fmt::join(findings, "\n# "), run.scenario_text));
  fmt::print("{}: {} (1 of {})\n", file, findings.front(), findings.size());
}

std::string format_percentiles(const nlohmann::ordered_json& summary) {
  return summary.is_null() ? "none"
                           : fmt::format("{} / {} / {}", format_latency(summary["p50"]), format_latency(summary["p99"]),
                                         format_latency(summary["max"]));
}

void print_summary(std::string_view class_name, const CampaignStatistics& statistics,
                   const nlohmann::ordered_json& json) {
  if (class_name == get_name(FailureClass::zone_move)) {
    fmt::print("{}: {} runs, {} failed; {} orders, of which {} were confirmed\n  {}\n", class_name,
               statistics.run_count, statistics.failed_seeds.size(), statistics.order_count,
               statistics.confirmed_order_count, json["zone_moves"].dump());
    return;
  }
  fmt::print("{}: {} runs, {} failed; {} faults, {} handovers\n  outcomes: {}\n", class_name, statistics.run_count,
             statistics.failed_seeds.size(), statistics.fault_count, statistics.handover_count,
             json["outcomes"].dump());
  fmt::print("  on time: {} of {} eligible faults ({:.3f}%), {:.3f}% of all, {:.1f}% in the worst area\n",
             statistics.eligible_on_time_count, statistics.eligible_count,
             json["eligible_on_time_percent"].get<double>(), json["on_time_percent"].get<double>(),
             statistics.worst_area_on_time_percent);
  fmt::print("  orders: {}, of which {} were confirmed; {} faults were inhibited\n", statistics.order_count,
             statistics.confirmed_order_count, statistics.inhibited_fault_count);
  if (statistics.dead_stations.fault_count > 0) {
    fmt::print("  dead-station stage: {}\n", json["dead_stations"].dump());
  }
  for (const char* key : {"latency_ms", "first_evidence_latency_ms", "inception_latency_ms"}) {
    fmt::print("  {} p50 / p99 / max: {}\n", key, format_percentiles(json[key]));
  }
}

CampaignStatistics run_class(const CampaignCommandOptions& options, FailureClass failure_class) {
  constexpr std::size_t kDefaultRunCount = 100;
  CampaignOptions campaign = options.campaign;
  campaign.failure_class = failure_class;
  campaign.min_run_count = options.run_count.value_or(campaign.has_event_minimum() ? 1 : kDefaultRunCount);
  return run_campaign(campaign, [&](const CampaignRun& run, const CampaignStatistics& statistics) {
    report_run(options, failure_class, run);
    std::fflush(stdout);
    if (statistics.run_count % kProgressRunInterval == 0) {
      fmt::print(stderr, "{} runs, {} faults, {} handovers\n", statistics.run_count, statistics.fault_count,
                 statistics.handover_count);
    }
  });
}

ExitStatus run_classes(const CampaignCommandOptions& options) {
  if (options.campaign.min_order_count > 0 && options.class_names != std::vector<std::string>{"mixed"}) {
    throw InputError(
        fmt::format("--orders with --class {}: expected --class mixed", fmt::join(options.class_names, ",")));
  }
  if (options.campaign.has_event_minimum() &&
      std::ranges::count(options.class_names, get_name(FailureClass::zone_move)) > 0) {
    throw InputError("--class zone_move counts no faults or handovers: use --runs");
  }
  std::error_code error;
  std::filesystem::create_directories(options.output_directory, error);
  if (error) {
    throw InputError(fmt::format("{}: {}", options.output_directory.string(), error.message()));
  }
  nlohmann::ordered_json json{{"version", kCampaignFormatVersion}, {"first_seed", options.campaign.first_seed}};
  ExitStatus status = ExitStatus::success;
  for (const std::string& name : options.class_names) {
    const CampaignStatistics statistics = run_class(options, parse_enum<FailureClass>(name).value());
    json["classes"][name] = make_campaign_json(statistics);
    print_summary(name, statistics, json["classes"][name]);
    write_file_atomically(options.output_directory / "campaign.json", json.dump(2) + '\n');
    if (!statistics.failed_seeds.empty()) {
      status = ExitStatus::violation;
    }
  }
  return status;
}

CommandHandler configure_campaign(CLI::App& parser) {
  const auto options = std::make_shared<CampaignCommandOptions>();
  CampaignOptions& campaign = options->campaign;
  std::vector<std::string> class_names;
  for_each_enumerator<FailureClass>([&](FailureClass value) { class_names.emplace_back(get_name(value)); });
  parser.add_option("-o,--output", options->output_directory, "Directory for campaign.json and the failed scenarios")
      ->required();
  parser.add_option("--class", options->class_names, "Failure classes, each a campaign of its own")
      ->delimiter(',')
      ->check(CLI::IsMember(class_names))
      ->capture_default_str();
  parser.add_option("--seed", campaign.first_seed, "Seed of the first run (default: 1)")->check(CLI::Range(INT64_MAX));
  parser.add_option("--substations", campaign.area_sizes, "Least and most substations of an area")
      ->check(CLI::Range(5, 1000));
  parser
      .add_option("--one-core-percent", campaign.one_core_percent,
                  "Share of CTs with one core (default: 0, 100 and 25 in turn)")
      ->check(CLI::Range(0.0, 100.0));
  const auto add_count = [&](const char* name, auto& count, const char* description) {
    parser.add_option(name, count, description)->check(CLI::Range(1, INT32_MAX));
  };
  add_count("--runs", options->run_count, "Least number of runs (default: 100, without another minimum)");
  add_count("--faults", campaign.min_fault_count, "Least number of faults");
  add_count("--handovers", campaign.min_handover_count, "Least number of handovers");
  add_count("--orders", campaign.min_order_count, "Least number of operators' orders; needs --class mixed");
  add_count("--max-failures", campaign.max_failure_count, "Stop after this many failed runs (default: 100)");
  add_count("--threads", campaign.thread_count, "Default: one for each core");
  parser.add_flag("--strict", campaign.check.is_strict, "As for `wabp simulate`");
  parser.add_flag("--misses", options->reports_misses, "Also write each scenario with an eligible fault not on time");
  return [options] { return run_classes(*options); };
}

const CommandRegistration kCampaignCommand("campaign", "Simulate and check many random scenarios", configure_campaign);

}  // namespace
}  // namespace wabp
