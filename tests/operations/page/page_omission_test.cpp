// See journal/bugs/live-page-omits-facts.md.

#include "operations/page/scripted_page.hpp"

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
  EXPECT_TRUE(shows_text("main", "Calder/7"));
  EXPECT_TRUE(shows_text("main", "host loss late"));
  show_area(json::parse(R"({"host_loss_on_time": true, "locked_out_breakers": [], "unprotected_zones": [
      {"zone": "AB", "health": "healthy", "inhibition": "operator_block", "blocked": true, "shadow": true}]})"));
  EXPECT_FALSE(shows_text("main", "Calder/7"));
  EXPECT_FALSE(shows_text("main", "host loss late"));
  EXPECT_TRUE(shows_text("#zones", "operator_block, shadow_mode"));
}

TEST_F(PageOmission, FaultShowsTheFactsOfTheExplainCommand) {
  add_row(1, "first", "late", json::parse(R"({
      "timeline": [{"node": "A", "step": "rejected", "offset_ms": 9, "detail": "stale_epoch"}],
      "frame_time": "1970-01-01T00:00:00.031Z", "executed_substations": ["Birch"], "saved": false,
      "frames": [{"terminal": "A/1", "direction": "forward", "flags": ["ct_saturated"], "ia_pu": 10, "ia_degrees": -80,
                  "ib_pu": 1, "ib_degrees": 0, "ic_pu": 1, "ic_degrees": 0}]})"));
  browser->wait_for_text("#evidence", testing::HasSubstr("A/1 forward"));
  EXPECT_TRUE(shows_text("#timeline", "ct_saturated"));
  EXPECT_TRUE(shows_text("#timeline", "stale_epoch"));
  EXPECT_TRUE(shows_text("#timeline", "Currents at 1970-01-01T00:00:00.031Z, 30 ms from"));
  EXPECT_TRUE(shows_text("#timeline", "executed substations: Birch"));
  EXPECT_TRUE(shows_text("#timeline", "saved: no"));
}

TEST_F(PageOmission, FailureIsListedBeforeAWarning) {
  show_area(json::parse(R"({"alarms": [{"alarm": "clock_unsynchronized", "nodes": ["Farrow"]},
                                       {"alarm": "substation_unreachable", "nodes": ["primary"]}]})"));
  EXPECT_THAT(browser->run_script("return document.querySelector('#alarms tbody tr').textContent").get<std::string>(),
              testing::HasSubstr("substation_unreachable"));
}

TEST_F(PageOmission, NewAlarmAppearsUnderARestingPointer) {
  json alarms = json::parse(R"([{"alarm": "disk_low", "nodes": ["Calder"]}])");
  show_area({{"alarms", alarms}});
  browser->move_pointer("#alarms tbody tr");
  alarms.push_back({{"alarm", "trip_output_failed"}, {"nodes", {"Calder"}}});
  show_area({{"alarms", alarms}});
  EXPECT_TRUE(shows_text("#alarms", "trip_output_failed"));
}

TEST_F(PageOmission, ChartDoesNotDrawAClearedFaultBeyondTheDeadline) {
  add_row(1, "first", "cleared_by_main");
  add_row(2, "second", "refused");
  browser->wait_for_text("#latency", testing::HasSubstr("refused (top edge)"));
  EXPECT_FALSE(shows_text("#latency", "cleared_by_main (top edge)"));
}

}  // namespace
}  // namespace wabp
