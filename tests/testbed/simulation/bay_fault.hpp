#pragma once

#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include "support/station_examples.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {

/// One fault at 600 ms in the example at `grid_path`, after a switch has moved.
class BayFault : public testing::Test {
 protected:
  /// Opens the switch of `switch_keys` at 100 ms.
  void simulate_fault(const std::string& switch_keys, const std::string& fault_keys, int one_core_percent = 0) {
    simulate_fault_after(fmt::format("{{at_ms = 100, action = 'switch', state = 'open', {}}}", switch_keys), fault_keys,
                         one_core_percent);
  }

  /// `events` are inline TOML tables, separated by commas.
  void simulate_fault_after(const std::string& events, const std::string& fault_keys, int one_core_percent = 0) {
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 1\nduration_ms = 1400\ngrid.case = '{}'\ngrid.one_core_percent = {}\n"
                                   "{}\nevent = [{},\n{{at_ms = 600, action = 'fault', {}}}]",
                                   grid_path.string(), one_core_percent, scenario_keys, events, fault_keys),
                       "bay.toml");
    const Plan plan = make_plan(scenario);
    record = simulate_scenario(scenario, plan).record;
    const Report report = check_run(record);
    const auto get_breaker_name = [&](TerminalId breaker) { return get_terminal(plan, breaker).config.name; };
    outcome = report.faults.at(0).outcome;
    std::ranges::transform(report.faults.at(0).necessary_breakers, std::back_inserter(necessary_breakers),
                           get_breaker_name);
    std::ranges::transform(report.faults.at(0).tripped_breakers, std::back_inserter(tripped_breakers),
                           get_breaker_name);
    std::ranges::transform(report.faults.at(0).later_stages, std::back_inserter(later_outcomes), &StageReport::outcome);
    std::ranges::transform(report.violations, std::back_inserter(violations), &Violation::detail);
  }

  /// Makes `grid_path` a copy in which the first `text` of `file_name` is replaced.
  void edit_grid(const std::string& file_name, const std::string& text, const std::string& replacement) {
    if (grid_path != directory.get_path()) {
      std::filesystem::copy(std::exchange(grid_path, directory.get_path()), directory.get_path());
    }
    directory.write_file(file_name,
                         boost::replace_first_copy(directory.read_file(grid_path / file_name), text, replacement));
  }

  /// Shortens ASH-BEL-1 to 5 km, so that its charging current does not contradict the position input of DS01.
  void shorten_line() {
    edit_grid("lines.csv", "ASH_L0,BEL400,,400,115,3.2,37,520,30,110", "ASH_L0,BEL400,,400,5,0.14,1.6,23,1.3,4.8");
  }

  /// Gives the far end of ASH-CAR two breakers and a disconnector.
  void add_far_disconnector() {
    edit_grid("lines.csv", "ASH_N1,CAR400", "ASH_N1,CAR_L");
    edit_grid("buses.csv", "ASH_L0", "CAR_N,Carver,400,0,0\nCAR_L,Carver,400,0,0\nCAR400B,Carver,400,50,10\nASH_L0");
    edit_grid("breakers.csv", "DS01",
              "CB31,CAR400,CAR_N,breaker,,\nCB32,CAR_N,CAR400B,breaker,,\nDS31,CAR_N,CAR_L,disconnector,,\nDS01");
  }

  /// Events that leave BEL400 without load and infeed.
  static constexpr std::string_view kUnloadingEvents =
      "{at_ms = 100, action = 'switch', state = 'open', name = 'ASH-BEL-2 at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-CAR at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL400'}";
  static constexpr std::string_view kWrongPositionEvent =
      "{at_ms = 200, action = 'instrument_failure', kind = 'wrong_position', target = 'DS01'}";

  TemporaryDirectory directory;
  std::filesystem::path grid_path = get_station_example_path("breaker-and-a-half");
  /// Further top-level keys.
  std::string scenario_keys;
  RunRecord record;
  FaultOutcome outcome = FaultOutcome::unreported;
  std::vector<FaultOutcome> later_outcomes;
  std::vector<std::string> necessary_breakers;
  std::vector<std::string> tripped_breakers;
  std::vector<std::string> violations;
};

}  // namespace wabp
