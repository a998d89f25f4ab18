#pragma once

#include <fmt/core.h>
#include <mutex>

#include "apps/end_to_end/web_driver.hpp"
#include "operations/admin/page_route.hpp"

namespace wabp {

/// Shows the live page in a browser, with answers that the test sets.
class ScriptedPage : public testing::Test {
 protected:
  using json = nlohmann::json;

  void SetUp() override {
    if (!WebDriver::is_installed()) {
      GTEST_SKIP() << "chromium or chromedriver is not on PATH";
    }
    server_.Get("/", [](const httplib::Request& /*request*/, httplib::Response& response) {
      response.set_content(make_page_route().handle_request({}).body, "text/html");
    });
    server_.Get("/api/v1/(.*)", [this](const httplib::Request& request, httplib::Response& response) {
      const std::scoped_lock lock(mutex_);
      response.status = status;
      response.set_content(make_answer(request).dump(), "application/json");
    });
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    browser.emplace().open_page(fmt::format("http://127.0.0.1:{}/", port));
    browser->wait_for_text("#areas", testing::HasSubstr("protected"));
  }

  void TearDown() override {
    browser.reset();
    server_.stop();
  }

  void update_area(const json& members) {
    const std::scoped_lock lock(mutex_);
    area_.update(members);
  }

  void set_map(const json& map) {
    const std::scoped_lock lock(mutex_);
    map_ = map;
  }

  void update_history(const json& members) {
    const std::scoped_lock lock(mutex_);
    history_.update(members);
  }

  void add_row(int time_ms, const std::string& zone, const std::string& outcome, const json& members = json::object()) {
    const std::scoped_lock lock(mutex_);
    rows_
        .emplace(time_ms, json{{"id", fmt::format("{}-1-{}", zone, time_ms)},
                               {"time", fmt::format("1970-01-01T00:00:00.{:03}Z", time_ms)},
                               {"zone", zone},
                               {"outcome", outcome},
                               {"reason", "missing_frames"},
                               {"latency_ms", nullptr},
                               {"missing_substations", {"Farrow"}},
                               {"timeline", json::array()}})
        ->second.update(members);
  }

  void click_element(const std::string& selector) {
    browser->run_script(fmt::format("document.querySelector('{}').click()", selector));
  }

  std::optional<WebDriver> browser;
  std::atomic<int> status = 200;

 private:
  json make_answer(const httplib::Request& request) const {
    if (request.matches[1] == "areas") {
      return {{"time", "1970-01-01T00:00:09.000Z"}, {"areas", json::array({area_})}, {"map_id", map_["id"]}};
    }
    if (request.matches[1] == "map") {
      return map_;
    }
    json answer = history_;
    bool is_listed = !request.has_param("before");
    for (const auto& [time_ms, row] : rows_) {
      if (row["id"] == request.get_param_value("id")) {
        return row;
      }
      if (is_listed && answer["decisions"].size() < 100) {
        answer["decisions"].push_back(row);
      }
      is_listed |= row["id"] == request.get_param_value("before");
    }
    return answer;
  }

  json area_ = json::parse(R"({"area": 0, "state": "protected", "holder": "primary", "standby": "standby",
      "standby_fit": true, "command_deadline_ms": 15, "witnesses": [], "active_orders": [], "alarms": [],
      "unprotected_zones": [], "errors": []})");
  json history_ = json::parse(R"({"logs_merged": true, "errors": [], "gaps": [], "decisions": []})");
  json map_ = json::parse(R"({"id": null})");
  std::multimap<int, json, std::greater<>> rows_;
  std::mutex mutex_;
  httplib::Server server_;
  std::jthread thread_;
};

}  // namespace wabp
