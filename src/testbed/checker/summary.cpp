#include <fmt/format.h>

#include "testbed/checker/report_json.hpp"

namespace wabp {
namespace {

/// Longer lists are cut, and of more faults than this only the misses are listed.
constexpr std::size_t kMaxListedItems = 60;

std::string get_text(const ReportJson& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::string format_number(const ReportJson& value, int decimal_count = 2) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), decimal_count);
}

template <class FormatItem>
std::string format_list(const ReportJson& items, FormatItem format_item) {
  std::string text;
  for (std::size_t index = 0; index < std::min(items.size(), kMaxListedItems); ++index) {
    text += format_item(items[index]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  if (items.size() > kMaxListedItems) {
    text += fmt::format("  ... and {} more in report.json\n", items.size() - kMaxListedItems);
  }
  return text;
}

std::string format_fault_remarks(const ReportJson& fault) {
  std::vector<std::string> remarks;
  if (fault["staged"].get<bool>()) {
    remarks.push_back("staged decision of " + get_text(fault["master"]));
  }
  if (fault["outcome"] == "refused") {
    const auto missing = fault["missing_substations"].get<std::vector<std::string>>();
    remarks.push_back(fmt::format("{}{}{}", get_text(fault["refusal_reason"]), missing.empty() ? "" : ": ",
                                  fmt::join(missing, ", ")));
  }
  for (const char* key : {"late_reason", "miss_cause"}) {
    if (!fault[key].is_null()) {
      remarks.push_back(get_text(fault[key]));
    }
  }
  if (!fault["miss_stage"].is_null()) {
    remarks.push_back("miss stage: " + get_text(fault["miss_stage"]));
  }
  for (const ReportJson& stage : fault["later_stages"]) {
    remarks.push_back(get_text(stage["kind"]) + " " + get_text(stage["outcome"]) +
                      (stage["reason"].is_null() ? "" : " (" + get_text(stage["reason"]) + ")"));
  }
  if (fault["cleared_by"] != "wabp" && fault["cleared_by"] != "none") {
    remarks.push_back("cleared by " + get_text(fault["cleared_by"]));
  }
  return fmt::format("{}", fmt::join(remarks, "; "));
}

bool is_missed(const ReportJson& stage) {
  return stage["outcome"] != "on_time" && stage["outcome"] != "cleared_by_main";
}

std::string format_faults(const ReportJson& faults) {
  ReportJson listed = ReportJson::array();
  std::size_t name_width = std::string_view("element").size();
  for (const ReportJson& fault : faults) {
    if (faults.size() <= kMaxListedItems || is_missed(fault) || std::ranges::any_of(fault["later_stages"], is_missed)) {
      listed.push_back(fault);
      name_width = std::max(name_width, get_text(fault["element"]).size());
    }
  }
  if (listed.empty()) {
    return "";
  }
  constexpr std::string_view kRow = "{:>9}  {:<{}}  {:<4}  {:<15}  {:>7}  {:>6}  {:>9}  {}";
  return fmt::format("\n{} (times in ms)\n",
                     listed.size() == faults.size() ? "Faults" : "Faults that were not on time") +
         fmt::format(kRow, "at", "element", name_width, "type", "outcome", "latency", "path", "inception",
                     "remarks\n") +
         format_list(listed, [&](const ReportJson& fault) {
           return fmt::format(fmt::runtime(kRow), format_number(fault["at_ms"], 1), get_text(fault["element"]),
                              name_width, get_text(fault["type"]), get_text(fault["outcome"]),
                              format_number(fault["latency_ms"]), format_number(fault["path_delay_ms"]),
                              format_number(fault["inception_latency_ms"]), format_fault_remarks(fault));
         });
}

std::string format_outcome_counts(std::string_view label, const ReportJson& total, const ReportJson& counts) {
  std::string text = fmt::format("{}: {}", label, get_text(total));
  for_each_enumerator<FaultOutcome>([&](FaultOutcome outcome) {
    const ReportJson& count = counts[std::string(get_name(outcome))];
    if (outcome != FaultOutcome::cleared_by_main || count != 0) {
      text += fmt::format(", {} {}", get_name(outcome), get_text(count));
    }
  });
  return text + '\n';
}

std::string format_miss_stages(const ReportJson& counts) {
  std::vector<std::string> items;
  for (const auto& [stage, count] : counts.items()) {
    items.push_back(stage + " " + get_text(count));
  }
  const bool has_miss = std::any_of(counts.begin(), counts.end(), [](const ReportJson& count) { return count > 0; });
  return has_miss ? fmt::format("Misses by stage: {}\n", fmt::join(items, ", ")) : "";
}

std::string format_probe_shares(const ReportJson& report) {
  if (report["summary"]["probe"].is_null()) {
    return "";
  }
  constexpr std::string_view kRow = "{:<34}{:>8}{:>14}";
  const auto format_share = [](const ReportJson& counts) {
    return counts.is_null() || counts["on_time_share"].is_null()
               ? "-"
               : fmt::format("{:.2f}", 100 * counts["on_time_share"].get<double>());
  };
  const auto format_row = [&](const ReportJson& summary) {
    return fmt::format(fmt::runtime(kRow), summary.contains("area") ? "  area " + get_text(summary["area"]) : "  all",
                       format_share(summary), format_share(summary["probe"]));
  };
  return fmt::format(kRow, "On time, %, with delay mode " + get_text(report["delay_mode"]), "faults", "paired probe") +
         '\n' + format_row(report["summary"]) + '\n' +
         (report["areas"].size() > 1 ? format_list(report["areas"], format_row) : "");
}

std::string format_statistics(const ReportJson& summary) {
  std::string text = '\n' + format_outcome_counts("Faults", summary["fault_count"], summary);
  if (const ReportJson& count = summary["refused_as_unexplained_count"]; count != 0) {
    text += fmt::format("Refused only as unexplained_differential: {}\n", get_text(count));
  }
  text += format_miss_stages(summary["miss_stages"]);
  if (summary["later_stage_count"] != 0) {
    text += format_outcome_counts("Reclose and breaker-failure stages", summary["later_stage_count"],
                                  summary["later_stages"]);
  }
  if (summary["latency_ms"].is_null()) {
    return text;
  }
  constexpr std::string_view kRow = "{:<42}{:>8}{:>8}{:>8}{:>14}\n";
  text += fmt::format(kRow, "Latency to the last breaker, ms", "p50", "p99.9", "max", "on-time max");
  for (const auto& [key, label] : {std::pair("latency_ms", "  from the last required frame"),
                                   std::pair("first_evidence_latency_ms", "  from the first master with the evidence"),
                                   std::pair("inception_latency_ms", "  from fault inception"),
                                   std::pair("latency_above_path_ms", "  above the command path's delay")}) {
    const ReportJson& values = summary[key];
    if (!values.is_null()) {
      text += fmt::format(kRow, label, format_latency(values["p50"]), format_latency(values["p99.9"]),
                          format_latency(values["max"]), format_number(values["on_time_max"]));
    }
  }
  return text;
}

std::string format_handovers(const ReportJson& handovers) {
  return fmt::format("\nHandovers: {}\n", handovers.size()) + format_list(handovers, [](const ReportJson& handover) {
           return fmt::format("  at {} ms to {} ({}{}), {} ms without a holder", format_number(handover["at_ms"], 1),
                              get_text(handover["master"]), get_text(handover["cause"]),
                              handover["needless"].get<bool>() ? ", needless" : "", format_number(handover["gap_ms"]));
         });
}

std::string format_testbed(const ReportJson& testbed) {
  std::string text;
  if (const ReportJson& stalls = testbed["stall_ms"]; !stalls.is_null()) {
    text +=
        fmt::format("Host stalls: {}, the longest {} ms\n", get_text(stalls["count"]), format_number(stalls["max"]));
  }
  if (const ReportJson& lag = testbed["simulator_lag"]; !lag.is_null()) {
    text += fmt::format("Lag of the grid simulator: p99.9 {} ms, max {} ms\n", format_number(lag["p99.9_ms"]),
                        format_number(lag["max_ms"]));
  }
  if (const ReportJson& errors = testbed["clock_error_ms"]; !errors.is_null()) {
    text += fmt::format("Measured clock error of the hosts: median {} ms, max {} ms\n", format_number(errors["p50"], 3),
                        format_number(errors["max"], 3));
  }
  return text;
}

std::string format_verdicts(const ReportJson& report) {
  const auto format_labelled = [&](const char* key, std::string_view label) {
    return format_list(report[key],
                       [&](const ReportJson& item) { return fmt::format("{}: {}", label, get_text(item)); });
  };
  return "\n" +
         format_list(report["promises"],
                     [](const ReportJson& promise) {
                       return fmt::format("{}  {:<8}  {}", get_text(promise["promise"]),
                                          promise["verdict"] == "violated" ? "VIOLATED" : get_text(promise["verdict"]),
                                          get_text(promise["title"]));
                     }) +
         format_list(report["violations"],
                     [](const ReportJson& violation) {
                       return fmt::format("Violation of {}: {}", get_text(violation["promise"]),
                                          get_text(violation["detail"]));
                     }) +
         format_labelled("notes", "Note") + format_labelled("invalid_reasons", "INVALID RUN");
}

}  // namespace

std::string format_summary(const ReportJson& report) {
  return fmt::format("{}, seed {}: {} {}, peak {} frames/s at one master\n", get_text(report["scenario"]),
                     get_text(report["seed"]), get_text(report["process_count"]),
                     report["virtual_time"].get<bool>() ? "simulated nodes" : "processes",
                     get_text(report["peak_frames_per_second"])) +
         format_faults(report["faults"]) + format_statistics(report["summary"]) + format_probe_shares(report) +
         format_handovers(report["handovers"]) + format_testbed(report["testbed"]) + format_verdicts(report);
}

}  // namespace wabp
