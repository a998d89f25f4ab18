#include <fstream>

#include "operations/admin/history_routes.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/admin/order_gateway.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/monitor/order_client.hpp"
#include "operations/monitoring/logged_area.hpp"

namespace wabp {
namespace {

/// Answers with the recorded status of a released master, which still runs after the package was upgraded.
class ReleasedStatusTest : public LoggedArea {
 protected:
  void serve_status(const std::string& release) {
    const OrderedJson status = OrderedJson::parse(
        std::ifstream(WABP_SOURCE_DIRECTORY "/tests/operations/monitoring/data/status-" + release + ".json"));
    const auto make_route = [](HttpResponse response, std::string_view method) {
      return HttpRoute{[response = std::move(response)](const HttpRequest&) { return response; }, false, method};
    };
    const HttpRoutes routes{{kStatusPath, make_route(make_json_response(status), "GET")},
                            {kLogPath, make_route({.body = encode_log_page({})}, "GET")},
                            {kOrdersPath, make_route(make_json_response({{"time", "2000"}}), "POST")}};
    server_.emplace(AdminConfig{}, routes);
    primary.master.name = primary.runtime.peers[to_underlying(kPrimary)].name = "area0-primary";
    primary.admin.listen_address = to_string(server_->get_local_address());
  }

 private:
  std::optional<HttpServer> server_;
};

TEST_F(ReleasedStatusTest, IsSummarized) {
  for (const char* release : {"0.4.0", "0.5.0"}) {
    SCOPED_TRACE(release);
    serve_status(release);
    const OrderedJson area = fetch_areas(make_clients())["areas"][0];
    EXPECT_TRUE(area["holder"].is_string());
    EXPECT_EQ(area["active_orders"].at(0)["target"], "Dunmere/8");
  }
}

TEST_F(ReleasedStatusTest, BlockWithoutQuorumsNamesTheUpgradeStep) {
  serve_status("0.4.0");
  const OrderReport report =
      execute_order(make_clients(), {.area = primary.master.area.id}, generate_operator_key("ada"), 0s);
  EXPECT_FALSE(report.is_confirmed);
  EXPECT_THAT(report.text, testing::HasSubstr("To finish the upgrade, restart the area's nodes"));
}

}  // namespace
}  // namespace wabp
