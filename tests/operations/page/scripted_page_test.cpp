#include "operations/page/scripted_page.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST_F(ScriptedPage, EveryRefusalAndAnEarlierTripCanBeFound) {
  add_row(1, "tripped", "on_time");
  for (int index = 0; index < 120; ++index) {
    add_row(10 + index / 7, fmt::format("line{}.", index), "refused");
  }
  browser->wait_for_text("#decisions", AllOf(HasSubstr("line119."), HasSubstr("line60."), HasSubstr("line14."),
                                             Not(HasSubstr("tripped"))));
  click_element("#history-pages button");
  browser->wait_for_text(
      "#decisions", AllOf(HasSubstr("line20."), HasSubstr("line15."), Not(HasSubstr("line14.")), HasSubstr("tripped")));
  browser->wait_for_text("#timeline", HasSubstr("Earlier fault: line"));
  click_element("#history-pages button");
  browser->wait_for_text("#decisions", HasSubstr("line119."));
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: line119."));
}

TEST_F(ScriptedPage, AnOpenGapIsCalledOpenAndItsDetailsStayOpen) {
  const auto set_open_gap_end = [&](const std::string& end, const std::string& checked_until) {
    update_history({{"checked_until", checked_until},
                    {"gaps",
                     {{{"from", "10:02"}, {"until", "10:03"}, {"substations", {"Calder"}}},
                      {{"from", "10:01"}, {"until", end}, {"substations", {"Farrow"}}}}}});
  };
  set_open_gap_end("10:04", "10:04");
  browser->wait_for_text("summary", HasSubstr("has lasted since 10:01"));
  click_element("summary");
  set_open_gap_end("10:05", "10:05");
  browser->wait_for_text("details[open] table", HasSubstr("10:05"));
  set_open_gap_end("10:05", "10:06");
  browser->wait_for_text("summary", HasSubstr("ended at 10:05"));
}

TEST_F(ScriptedPage, ARefreshDuringAClickKeepsTheLink) {
  add_row(1, "first", "on_time");
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: first"));
  browser->run_script(R"(window.link = document.querySelector('#decisions a');
                         link.dispatchEvent(new PointerEvent('pointerdown', {bubbles: true})))");
  add_row(2, "second", "on_time");
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: second"));
  EXPECT_EQ(browser->run_script("return link.isConnected"), true);
  browser->run_script("link.dispatchEvent(new PointerEvent('pointerup', {bubbles: true})); link.click(); link.click()");
  browser->wait_for_text("#timeline", HasSubstr("Selected fault: first"));
  browser->wait_for_text("#decisions", HasSubstr("second"));
  click_element("#timeline p button");
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: second"));
}

TEST_F(ScriptedPage, ATripShowsItsEvidenceInAmperesOnceTheBaseIsKnown) {
  json evidence = json::parse(R"({"breakers": ["<b>A</b>/1", "B/2"],
      "frames": [{"terminal": "A/1", "direction": "forward", "base_current_a": null, "ia_pu": 10, "ia_degrees": -80,
                  "ib_pu": 1, "ib_degrees": 0, "ic_pu": 1, "ic_degrees": 0}],
      "rule": [{"element": "phase_a", "operate_pu": 9, "restraint_pu": 10, "threshold_pu": 3, "operates": true}]})");
  add_row(1, "first", "on_time", evidence);
  browser->wait_for_text("#evidence", HasSubstr("A/1 forward 10.00 pu"));
  evidence["frames"][0]["base_current_a"] = 251;
  add_row(2, "second", "on_time", evidence);
  browser->wait_for_text("#evidence", AllOf(HasSubstr("Breakers: <b>A</b>/1, B/2"), HasSubstr("A/1 forward 2,510 A"),
                                            HasSubstr("phase_a 2,259 A 753 A 2,510 A operates")));
}

TEST_F(ScriptedPage, RowsHoldStillUnderThePointer) {
  const std::string read_top = "return Math.round(document.querySelector('#decisions a').getBoundingClientRect().top)";
  add_row(1, "first", "on_time");
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: first"));
  browser->move_pointer("#decisions a");
  const int top = browser->run_script(read_top);
  add_row(2, "second", "on_time");
  update_history({{"gaps", {{{"from", "10:02"}, {"until", "10:03"}, {"substations", {"Calder"}}}}}});
  update_area({{"alarms", json(5, {{"alarm", "disk_low"}, {"nodes", {"Calder"}}})}});
  browser->wait_for_text("#timeline", HasSubstr("Latest fault: second"));
  browser->wait_for_text("#alarms", HasSubstr("disk_low"));
  browser->wait_for_text("#decisions.held", AllOf(HasSubstr("first"), Not(HasSubstr("second"))));
  EXPECT_NEAR(browser->run_script(read_top).get<int>(), top, 1);
  browser->move_pointer("h1");
  browser->wait_for_text("#decisions:not(.held)", HasSubstr("second"));
}

TEST_F(ScriptedPage, AlarmsNameTheFailedPartAndAWrongTokenSaysSo) {
  update_area(json::parse(R"({"witnesses": [{"name": "Elstow", "reachable": false}],
      "unreachable_substations": [{"name": "Calder", "from": ["primary"]}],
      "failed_cores": [{"terminal": "Farrow/3", "core": 2, "zone": "FG"}],
      "unprotected_zones": [{"zone": "AB", "health": "misaligned", "substations": []}],
      "alarms": [{"alarm": "substation_unreachable", "nodes": ["primary"]}, {"alarm": "bad_measurement", "nodes": ["Farrow"]},
                 {"alarm": "witness_unreachable", "nodes": ["primary"]}, {"alarm": "line_misaligned", "nodes": ["primary"]}]})"));
  browser->wait_for_text(
      "#alarms", AllOf(HasSubstr("primary Calder (from primary)"), HasSubstr("CT core 2 of Farrow/3 (FG)"),
                       HasSubstr("witness_unreachable primary Elstow"), HasSubstr("line_misaligned primary AB")));
  update_area({{"state", "unknown"}, {"errors", {{{"name", "primary"}, {"error", "wrong token"}, {"running", true}}}}});
  browser->wait_for_text("#connection", HasSubstr("primary refuses the request: wrong token"));
  browser->wait_for_text("#alarms", HasSubstr("HTTP request refused primary wrong token"));
  status = 401;
  browser->wait_for_text("#connection", HasSubstr("the access token is missing or wrong"));
}

TEST_F(ScriptedPage, MapMarksARenamedBlockedZoneOnlyOfItsOwnPlan) {
  set_map(json::parse(R"({"id": "1", "plan_id": "own", "masters": [], "substation_zones": [],
      "substations": [{"name": "A", "area": 0, "substation": 0, "x_km": 0, "y_km": 0},
                      {"name": "B", "area": 0, "substation": 1, "x_km": 10, "y_km": 10}],
      "lines": [{"zone_id": 7, "name": "Renamed", "substations": [0, 1]}]})"));
  update_area(json::parse(R"({"plan_id": "own",
      "unprotected_zones": [{"zone_id": 7, "zone": "AB", "reason": "operator_block", "substations": []}]})"));
  browser->wait_for_text("#map path.warning", HasSubstr("Renamed"));
  update_area({{"plan_id", "other"}});
  browser->wait_for_text("#map path.warning", "");
}

TEST_F(ScriptedPage, DeadMastersAreNotShownAsWell) {
  browser->wait_for_text("#tiles", HasSubstr("0 masters not fit"));
  update_area({{"standby_fit", false}});
  browser->wait_for_text("#tiles", HasSubstr("1 masters not fit"));
  update_area({{"state", "unknown"}, {"age_ms", nullptr}});
  browser->wait_for_text("#connection", AllOf(HasSubstr("No master answers"), Not(HasSubstr("Updated"))));
  browser->wait_for_text("#history-age", HasSubstr("area 0"));
}

}  // namespace
}  // namespace wabp
