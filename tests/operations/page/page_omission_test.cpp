// See journal/bugs/live-page-omits-facts.md.

#include "operations/page/scripted_page.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

class PageOmission : public ScriptedPage {
 protected:
  /// Updates the area, and waits until the page has rendered that answer.
  void show_area(json members) {
    const std::string holder = fmt::format("holder{}", ++update_count_);
    members["holder"] = holder;
    update_area(members);
    browser->wait_for_text("#areas", testing::HasSubstr(holder));
  }

  bool shows_text(const std::string& selector, const std::string& text) {
    return browser->run_script(
        fmt::format("return document.querySelector('{}').textContent.includes('{}')", selector, text));
  }

 private:
  int update_count_ = 0;
};

TEST_F(PageOmission, AreaShowsTheFactsOfTheStatusCommand) {
  show_area(json::parse(R"({"host_loss_on_time": false, "lease_ms": 12,
      "locked_out_breakers": [{"terminal": "Calder/7", "zone": "AB"}]})"));
  EXPECT_THAT(shows_text("main", "Calder/7"), has_known_bug("the live page lacks lockouts", true, false));
  EXPECT_THAT(shows_text("main", "host loss late"),
              has_known_bug("the live page lacks \"host loss late\"", true, false));
}

TEST_F(PageOmission, FaultShowsTheFactsOfTheExplainCommand) {
  add_row(1, "first", "late", json::parse(R"({
      "timeline": [{"node": "A", "step": "rejected", "offset_ms": 9, "detail": "stale_epoch"}],
      "frames": [{"terminal": "A/1", "direction": "forward", "flags": ["ct_saturated"], "ia_pu": 10, "ia_degrees": -80,
                  "ib_pu": 1, "ib_degrees": 0, "ic_pu": 1, "ic_degrees": 0}]})"));
  browser->wait_for_text("#evidence", testing::HasSubstr("A/1 forward"));
  EXPECT_THAT(shows_text("#timeline", "ct_saturated"),
              has_known_bug("the live page lacks a frame's flags", true, false));
  EXPECT_THAT(shows_text("#timeline", "stale_epoch"),
              has_known_bug("the live page lacks a step's reason", true, false));
}

// The panel shows about four rows without scrolling.
TEST_F(PageOmission, FailureIsListedBeforeAWarning) {
  show_area(json::parse(R"({"alarms": [{"alarm": "clock_unsynchronized", "nodes": ["Farrow"]},
                                       {"alarm": "substation_unreachable", "nodes": ["primary"]}]})"));
  EXPECT_THAT(browser->run_script("return document.querySelector('#alarms tbody tr').textContent").get<std::string>(),
              has_known_bug("a clock warning precedes substation_unreachable",
                            testing::HasSubstr("substation_unreachable"), testing::HasSubstr("clock_unsynchronized")));
}

TEST_F(PageOmission, NewAlarmAppearsUnderARestingPointer) {
  json alarms = json::parse(R"([{"alarm": "disk_low", "nodes": ["Calder"]}])");
  show_area({{"alarms", alarms}});
  browser->move_pointer("#alarms tbody tr");
  alarms.push_back({{"alarm", "trip_output_failed"}, {"nodes", {"Calder"}}});
  show_area({{"alarms", alarms}});
  EXPECT_THAT(shows_text("#alarms", "trip_output_failed"),
              has_known_bug("a resting pointer holds back new alarms", true, false));
}

TEST_F(PageOmission, ChartDoesNotDrawAClearedFaultBeyondTheDeadline) {
  add_row(1, "first", "cleared_by_main");
  add_row(2, "second", "refused");
  browser->wait_for_text("#latency", testing::HasSubstr("refused (top edge)"));
  EXPECT_THAT(shows_text("#latency", "cleared_by_main (top edge)"),
              has_known_bug("the chart draws a cleared fault as a miss", false, true));
}

}  // namespace
}  // namespace wabp
