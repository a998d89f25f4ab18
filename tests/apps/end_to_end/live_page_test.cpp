#include <fmt/core.h>
#include <future>

#include "apps/end_to_end/operator_test.hpp"
#include "apps/end_to_end/web_driver.hpp"
#include "testbed/clock/elastic_clock.hpp"

namespace wabp {
namespace {

using nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class LivePage : public OperatorTest {
 protected:
  void SetUp() override {
    if (!WebDriver::is_installed()) {
      GTEST_SKIP() << "chromium or chromedriver is not on PATH";
    }
  }

  void TearDown() override {
    if (launcher_) {
      launcher_->send_signal(SIGTERM);
      launcher_->wait_for_exit();
    }
  }

  void start_run(const std::string& events, const std::string& grid_keys) {
    launcher_ = start_program({"wabp", "run", write_scenario(300'000, events, grid_keys), "--output", get_path("run")});
    wait_for_match(directory, "output.log", "(is protected)");
  }

  void open_page() {
    monitor = start_program({"wabp", "monitor", get_path("run"), "--listen", "127.0.0.1:0"});
    browser.emplace().open_page(wait_for_match(directory, "output.log", "Serving (\\S+) until"));
  }

  void wait_for_text(const std::string& selector, const testing::Matcher<std::string>& matcher) {
    browser->wait_for_text(selector, matcher);
  }

  /// The browser is not on the elastic clock, so this thread holds that clock for it, by computing.
  json run_script_with_held_clock(const std::string& script) {
    std::future<json> result = std::async(std::launch::async, [&] { return browser->run_script(script); });
    while (result.wait_for(1ms) != std::future_status::ready) {
      for (const Duration until = read_host_monotonic_time() + 50ms; read_host_monotonic_time() < until;) {
        std::this_thread::yield();
      }
    }
    return result.get();
  }

  std::optional<ChildProcess> monitor;
  std::optional<WebDriver> browser;

 private:
  std::optional<ChildProcess> launcher_;
};

/// Opens nine more viewers, and records the time, on the run's clock, of each newer datum of area 2 that one shows.
constexpr const char* kStartViewersScript = R"(
  const viewers = [window, ...Array.from({length: 9}, () => window.open(location.href))];
  window.updateTimes = viewers.map(() => []);
  viewers.forEach((viewer, index) => {
    let shownTime = "";
    setInterval(() => {
      const time = viewer.document.querySelectorAll("#areas time")[2]?.dateTime ?? "";
      if (time > shownTime) {
        shownTime = time;
        updateTimes[index].push(Date.parse(time));
      }
    }, 20);
  });)";
constexpr const char* kReadIntervalsScript =
    "return updateTimes.map((times) => times.slice(1).map((time, index) => time - times[index]))";

TEST_F(LivePage, HungMastersDelayNoOtherAreaForTenViewers) {
  start_run(R"({at_ms = 1, action = "pause", area = 0, target = "holder", duration_ms = 299_000},
               {at_ms = 1, action = "pause", area = 1, target = "masters", duration_ms = 299_000},
               {at_ms = 100, action = "fault", area = 2, repeat = 290, every_ms = 1000})",
            "substations = 21\nareas = 3");
  open_page();
  wait_for_text("#areas tbody tr", ContainsRegex(R"(^0 degraded.*\|1 unknown.*\|2 (protected|degraded))"));
  browser->run_script(kStartViewersScript);

  // This fails if a refresh waits for the 2 s timeout of a request to a hung master.
  constexpr std::ptrdiff_t kRequiredIntervalCount = 10;
  const auto has_timely_updates = [](const std::vector<double>& intervals_ms) {
    return std::ranges::count_if(intervals_ms, [](double interval_ms) { return interval_ms <= 1000; }) >=
           kRequiredIntervalCount;
  };
  std::vector<std::vector<double>> viewer_intervals_ms;
  ASSERT_TRUE(wait_until(
      [&] {
        run_script_with_held_clock(kReadIntervalsScript).get_to(viewer_intervals_ms);
        return std::ranges::all_of(viewer_intervals_ms, has_timely_updates);
      },
      200ms))
      << json(viewer_intervals_ms);
  ASSERT_EQ(viewer_intervals_ms.size(), 10);
  std::vector<double> intervals_ms;
  for (const std::vector<double>& viewer : viewer_intervals_ms) {
    intervals_ms.insert(intervals_ms.end(), viewer.begin(), viewer.end());
  }
  std::ranges::sort(intervals_ms);
  fmt::print("{} update intervals: median {:.0f} ms, maximum {:.0f} ms\n", intervals_ms.size(),
             intervals_ms[intervals_ms.size() / 2], intervals_ms.back());

  const std::string latest_row = browser->run_script("return document.querySelector('#decisions a')?.title ?? ''");
  wait_for_text(fmt::format("#decisions tbody tr:first-child a:not([title=\"{}\"])", latest_row), Not(""));
}

TEST_F(LivePage, MarksBlocksAndShowsNoStateWithoutCurrentData) {
  start_run("", "substations = 12");
  open_page();
  const std::string line = "line s0005-s0009 138kV #2";
  const std::string bus = "bus s0003 138kV";
  send_order({"block", "--zone", line});
  send_order({"block", "--zone", bus});
  wait_for_text("#map path.warning", line);
  wait_for_text("#map polygon.warning", bus + ": blocked");
  const json shapes = browser->run_script(
      "return Object.fromEntries([...document.querySelectorAll('#map path')].map((path) => "
      "[path.textContent, path.getAttribute('d')]))");
  EXPECT_NE(shapes.at(line), shapes.at("line s0005-s0009 138kV #1"));
  send_order({"unblock", "--zone", line});
  send_order({"unblock", "--zone", bus});

  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    wait_for_text("#areas tbody tr", ContainsRegex("^0 (protected|degraded) . s (protected|degraded) area0-"));
    monitor->send_signal(signal_number);
    wait_for_text("#areas tbody tr", ContainsRegex("^0 unknown [0-9]+ s unknown ?$"));
    wait_for_text("#connection", ContainsRegex("Out of date: the last answer is [0-9]+ s old"));
    wait_for_text("#tiles .good, #areas .good, #map svg .good", "");
    monitor->send_signal(SIGCONT);
  }
}

TEST_F(LivePage, FollowsAReplacedPlan) {
  const auto simulate_grid = [&](const std::string& grid_keys) -> std::string {
    run_program({"wabp", "simulate", write_scenario(200, R"({at_ms = 50, action = "fault"})", grid_keys), "--output",
                 get_path("run")});
    return json::parse(directory.read_file("run/report.json"))["faults"][0]["element"];
  };
  const std::string first_line = simulate_grid("substations = 12");
  open_page();
  wait_for_text("#map path.accent", first_line);

  directory.write_file("run/plan.json", "{");
  wait_for_text("#connection", ContainsRegex("The changed plan is unreadable.*plan.json"));

  const std::string second_line = simulate_grid("substations = 21\nareas = 2");
  ASSERT_NE(second_line, first_line);
  wait_for_text("#map path.accent", second_line);
  wait_for_text("#decisions", HasSubstr(second_line));
  wait_for_text("#areas tbody tr", ContainsRegex(R"(^0 unknown no data.*\|1 unknown no data)"));
  wait_for_text("#connection", Not(HasSubstr("unreadable")));
}

}  // namespace
}  // namespace wabp
