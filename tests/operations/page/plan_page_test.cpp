#include <fmt/core.h>

#include "apps/end_to_end/web_driver.hpp"

namespace wabp {
namespace {

using PlanPage = ProgramTest;

TEST_F(PlanPage, MapZoomsAndFindsAndTableSorts) {
  if (!WebDriver::is_installed()) {
    GTEST_SKIP() << "chromium or chromedriver is not on PATH";
  }
  run_program({"wabp", "plan", "--generate", "30", "--output", get_path("plan")});
  WebDriver browser;
  browser.open_page("file://" + get_path("plan/report.html").string());
  const auto read_view_width = [&] {
    return browser.run_script("return document.querySelector('.zoomable').viewBox.baseVal.width");
  };
  const auto type_text = [&](const char* label, const char* text) {
    browser.run_script(
        fmt::format("const input = document.querySelector('[aria-label=\"{}\"]'); input.value = '{}';"
                    "input.dispatchEvent(new Event('input'))",
                    label, text));
  };
  browser.run_script("[...document.querySelectorAll('button')].find((button) => button.textContent === '+').click()");
  EXPECT_EQ(read_view_width(), 300);
  browser.run_script(
      "document.querySelector('.zoomable').dispatchEvent(new WheelEvent('wheel', {deltaY: 999, ctrlKey: true}))");
  EXPECT_EQ(read_view_width(), 600);
  for (const char* name : {"S0017", "bus s0017"}) {
    type_text("Find by name", name);
    browser.wait_for_text(".found", testing::StartsWith("s0017, area 0"));
    EXPECT_EQ(read_view_width(), 60);
  }
  EXPECT_EQ(
      browser.run_script(
          R"(const [map, dot] = ['.zoomable', '.found'].map((name) => document.querySelector(name).getBoundingClientRect());
                                  return dot.left > map.left && dot.right < map.right && dot.top > map.top && dot.bottom < map.bottom)"),
      true);
  type_text("Find by name", "absent");
  browser.wait_for_text("output", testing::StartsWith("0 matches"));

  const auto read_latencies = [&] {
    return browser
        .run_script(
            "return [...document.querySelectorAll('#zones td:nth-child(9)')].map((cell) => Number(cell.textContent))")
        .get<std::vector<double>>();
  };
  const std::string click_heading = "document.querySelector('#zones th:nth-child(9) button').click()";
  browser.run_script(click_heading);
  const std::vector<double> ascending = read_latencies();
  EXPECT_TRUE(std::ranges::is_sorted(ascending));
  EXPECT_LT(ascending.at(0), ascending.back());
  browser.run_script(click_heading);
  type_text("Filter by name", "line");
  EXPECT_TRUE(std::ranges::is_sorted(read_latencies(), std::greater()));
  EXPECT_GT(read_latencies().at(0), ascending[0]);
}

}  // namespace
}  // namespace wabp
