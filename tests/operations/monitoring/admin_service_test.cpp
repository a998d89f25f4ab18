#include "operations/admin/admin_service.hpp"

#include <httplib.h>
#include <thread>

#include "common/core/errors.hpp"
#include "operations/admin/address_file.hpp"
#include "operations/admin/history_routes.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/area_poller.hpp"
#include "operations/monitor/order_client.hpp"
#include "operations/monitor/order_targets.hpp"
#include "operations/monitor/text_output.hpp"
#include "operations/monitoring/logged_area.hpp"
#include "operations/monitoring/open_connections.hpp"
#include "operations/monitoring/recording_log_service.hpp"
#include "protocol/orders/order_table.hpp"
#include "support/browser.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class AdminService : public LoggedArea {
 protected:
  static MasterStatus make_status(bool holds_authority) {
    MasterStatus status;
    status.authority = {.holds_authority = holds_authority,
                        .epoch = Epoch{8},
                        .is_healthy = true,
                        .is_peer_healthy = true,
                        .witnesses = {{kSubstation, true}}};
    status.substations = {{.substation = kSubstation, .is_reachable = true}};
    status.zones.resize(1);
    return status;
  }

  /// Serves `status` until the test ends, and returns the URL.
  std::string start_master(const MasterDaemonConfig& config, const MasterStatus& status) {
    std::filesystem::create_directories(config.runtime.data_directory);
    const auto fill_status = [this, status](MasterStatus& snapshot) {
      snapshot = status;
      snapshot.authority.holds_authority |= has_taken_over;
      snapshot.time = std::chrono::system_clock::now() + status.clock_error + status_time_offset;
    };
    const auto pollables = start_admin_service(config, log, fill_status, [this](const SignedOrder&) {
      ++order_count;
      return order_result;
    });
    event_loops.emplace_back([this, pollables](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(5ms)) {
        if (!is_paused) {
          std::ranges::for_each(
              pollables, [](const auto& pollable) { pollable->process_events(std::chrono::system_clock::now()); });
        }
      }
    });
    while (!read_published_address(config.runtime.data_directory)) {
      std::this_thread::sleep_for(1ms);
    }
    return "http://" + to_string(*read_published_address(config.runtime.data_directory));
  }

  OrderedJson fetch_area() const { return fetch_areas(make_clients())["areas"][0]; }

  RecordingLogService log;
  std::atomic<bool> is_paused = false;
  std::atomic<bool> has_taken_over = false;
  std::atomic<int> order_count = 0;
  Duration status_time_offset{};
  OrderResult order_result = OrderResult::accepted;
  std::vector<std::jthread> event_loops;
};

TEST_F(AdminService, StatusCombinesBothMasters) {
  MasterStatus holder_status = make_status(true);
  holder_status.log.unsaved_decision_count = 3;
  holder_status.zones[0] = ZoneImpairment{.substations = {kSubstation}};
  holder_status.substations[0].alarms.raise_if(Alarm::disk_failed, true);
  start_master(primary, holder_status);
  EXPECT_EQ(fetch_area()["errors"][0]["name"], "standby");
  EXPECT_THAT(format_areas(fetch_areas(make_clients()), 10), HasSubstr("missing_frames  -           alder"));

  start_master(standby, make_status(false));
  const OrderedJson area = fetch_area();
  EXPECT_EQ(area["state"], "degraded");
  EXPECT_EQ(area["holder"], "primary");
  EXPECT_EQ(area["standby"], "standby");
  EXPECT_EQ(area["unsaved_decisions"], 3);
  EXPECT_EQ(area["alarms"].dump(), R"([{"alarm":"disk_failed","nodes":["alder"]}])");
  EXPECT_TRUE(area["unprotected_zones"].empty());
}

TEST_F(AdminService, MasterWithTheDataDirectoryOfALocalOneAnswersAtItsConfiguredAddress) {
  start_master(primary, make_status(true));
  start_master(standby, make_status(false));
  MasterDaemonConfig remote = standby;
  remote.admin.listen_address = to_string(read_published_address(standby.runtime.data_directory).value());
  remote.runtime.data_directory = primary.runtime.data_directory;
  std::ofstream(primary.runtime.data_directory / kLogFileNames[0], std::ios::app).flush();
  const MasterClient client(remote);
  const OrderedJson status = client.fetch_status();
  EXPECT_FALSE(status.contains("error")) << status;
  client.read_progress(status);
  EXPECT_FALSE(client.is_log_local());
  EXPECT_NO_THROW(client.fetch_order_state());

  remote.admin.listen_address = "127.0.0.1:0";
  const MasterClient unreachable_client(remote);
  EXPECT_THAT(unreachable_client.fetch_status().dump(), HasSubstr("another node answers"));
  EXPECT_FALSE(unreachable_client.is_log_local());
}

TEST_F(AdminService, AreaWithoutHolderIsUnprotectedAndWithoutAnswerUnknown) {
  start_master(primary, make_status(false));
  EXPECT_EQ(fetch_area()["state"], "unprotected");
  EXPECT_EQ(fetch_area()["unprotected_zones"][0]["reason"], "no_holder");
  event_loops.clear();
  EXPECT_EQ(fetch_area()["state"], "unknown");
}

TEST_F(AdminService, SnapshotFromBeforeAHandoverDoesNotHideTheHolder) {
  const MasterClients clients = make_clients();
  start_master(primary, make_status(false));
  has_taken_over = true;
  EXPECT_EQ(fetch_areas(clients)["areas"][0]["holder"], "primary");
}

TEST_F(AdminService, StoppedDecisionThreadIsAnErrorInsteadOfAnOldStatus) {
  httplib::Client client(start_master(primary, make_status(true)));
  is_paused = true;
  while (client.Get("/metrics")->status == 200) {
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_THAT(fetch_area()["errors"][0]["error"].get<std::string>(), HasSubstr("the decision thread has not run"));
}

TEST_F(AdminService, RunningMasterOverridesTheCompletenessStoredInItsLog) {
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5)}, .is_history_complete = true});
  const std::vector<std::pair<LogStatus, bool>> cases{{{.is_disk_failed = true}, false},
                                                      {{}, false},
                                                      {{.is_disk_stalled = true, .is_history_complete = true}, false},
                                                      {{.is_history_complete = true}, true}};
  for (const auto& [log_status, expected] : cases) {
    MasterStatus status = make_status(true);
    status.log = log_status;
    httplib::Client client(start_master(primary, status));
    EXPECT_EQ(OrderedJson::parse(client.Get("/api/v1/decisions")->body)["complete"], expected);
    EXPECT_EQ(list_faults().size(), 1);
    EXPECT_EQ(is_complete, expected);
    event_loops.clear();
  }
}

TEST_F(AdminService, DistrustedClockDoesNotDateTheCheckedRange) {
  const Tick start = to_tick(std::chrono::system_clock::now());
  const CoverageEntry coverage{kPrimary, primary.master.area.id, start - 30s, {{kSubstation, start - 90s}}};
  write_log(primary.runtime.data_directory, {.entries = {coverage}, .is_history_complete = true});
  for (const Duration error : {60s, -60s}) {
    MasterStatus status = make_status(false);
    status.clock_error = error;
    httplib::Client client(start_master(primary, status));
    const MasterClients clients = make_clients();
    for (const OrderedJson& answer :
         {OrderedJson::parse(client.Get("/api/v1/decisions")->body),
          describe_completeness(MergedHistory(get_history_sources(clients), PageQuery{}), 10)}) {
      EXPECT_GE(parse_time(answer["checked_until"]), start - 3s);
      EXPECT_LE(parse_time(answer["checked_until"]), std::chrono::system_clock::now());
    }
    event_loops.clear();
  }
}

TEST_F(AdminService, ClockThatIsBehindHidesNoFinalRefusal) {
  RefusalEntry refusal{.reporter = kPrimary, .refusal = {.window = make_numbered_decision(100).window}};
  refusal.time = std::chrono::system_clock::now() + 4s;
  write_log(primary.runtime.data_directory, {.entries = {refusal}, .is_history_complete = true});
  MasterStatus status = make_status(false);
  status.clock_error = -5s;
  // The host's clock is the wrong one here, so the master's estimate of true time is 5 s ahead of it.
  status_time_offset = 5s;
  httplib::Client client(start_master(primary, status));
  EXPECT_EQ(OrderedJson::parse(client.Get("/api/v1/decisions")->body)["decisions"].size(), 1);
}

TEST_F(AdminService, LocalCopyDoesNotAnswerForAMasterThatRefusesTheRequest) {
  for (const MasterDaemonConfig* config : {&primary, &standby}) {
    write_log(config->runtime.data_directory, {.entries = {make_command_entry(5)}, .is_history_complete = true});
  }
  EXPECT_EQ(list_faults().size(), 1);
  EXPECT_TRUE(is_complete);
  const auto refuse_request = [](const HttpRequest&) {
    return make_error_response(HttpStatus::unauthorized, "wrong token");
  };
  const HttpServer master({.listen_address = "127.0.0.1:0"}, {{kStatusPath, {refuse_request}}});
  primary.admin.listen_address = to_string(master.get_local_address());
  const MasterClients clients = make_clients();
  const MergedHistory history(get_history_sources(clients), PageQuery{});
  EXPECT_FALSE(history.is_complete());
  EXPECT_THAT(history.get_errors(), testing::ElementsAre(HasSubstr("status 401")));
}

TEST_F(AdminService, MetricsHaveLabelsAndCumulativeBuckets) {
  MasterStatus status = make_status(true);
  status.outcomes.latency_counts = {1, 2};
  status.alarms.raise_if(Alarm::clock_fault, true);
  status.log.free_disk_bytes = 4096;
  status.traffic.send_failures = {.failed_sends = 5, .abandoned_datagrams = 1};
  status.traffic.unsendable_messages = 2;
  const std::string metrics = httplib::Client(start_master(primary, status)).Get("/metrics")->body;
  EXPECT_THAT(metrics, testing::ContainsRegex(R"(wabp_build_info.node="primary",area="0",version="[0-9.]+". 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_disk_free_bytes{node="primary",area="0"} 4096)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_send_failures_total{node="primary",area="0"} 5)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_messages_unsendable_total{node="primary",area="0"} 2)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_datagrams_abandoned_total{node="primary",area="0"} 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_alarm{node="primary",area="0",alarm="clock_fault"} 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(wabp_decision_latency_seconds_bucket{node="primary",area="0",le="+Inf"} 3)"));
}

TEST_F(AdminService, InvalidRequestsGetErrorStatuses) {
  httplib::Client client(start_master(primary, make_status(true)));
  EXPECT_EQ(client.Get("/api/v1/decisions?limit=0")->status, 400);
  EXPECT_EQ(client.Get("/api/v1/explain?id=x")->status, 400);
  EXPECT_EQ(client.Get("/api/v1/explain?id=7-1-1")->status, 404);
  EXPECT_EQ(client.Get("/absent")->status, 404);
  EXPECT_EQ(client.Delete("/metrics")->status, 405);
  EXPECT_EQ(client.Get("/metrics", httplib::Headers{{"Host", "example.invalid"}})->status, 403);
}

TEST_F(AdminService, AddressBeyondLoopbackRequiresAToken) {
  primary.admin.listen_address = "0.0.0.0:0";
  EXPECT_THROW(start_master(primary, make_status(true)), InputError);
}

TEST_F(AdminService, TokenGuardsStatusAndRemoteHistory) {
  const std::string token = "0123456789abcdef";
  primary.admin.token_file = directory.write_file("token", token + "\r\n");
  std::filesystem::permissions(*primary.admin.token_file, std::filesystem::perms::owner_read);
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5)}, .saved_entry_count = 1});
  const std::string url = start_master(primary, make_status(true));
  httplib::Client client(url);
  EXPECT_EQ(client.Get("/")->status, 401);
  client.set_basic_auth("operator", "0123456789abcdeF");
  EXPECT_EQ(client.Get("/")->status, 401);
  client.set_basic_auth("operator", token);
  EXPECT_EQ(client.Get("/")->status, 200);

  primary.admin.listen_address = url.substr(url.rfind('/') + 1);
  primary.runtime.data_directory = directory.get_path() / "on another machine";
  EXPECT_EQ(fetch_area()["holder"], "primary");
  EXPECT_EQ(list_faults()[0]["saved"], true);
}

TEST_F(AdminService, RemoteMasterTakesPrecedenceOverALocalCopyOfItsLog) {
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5), make_command_entry(900)}});
  const std::string url = start_master(primary, make_status(true));
  primary.admin.listen_address = url.substr(url.rfind('/') + 1);
  primary.runtime.data_directory = directory.get_path() / "copy";
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5)}});
  EXPECT_EQ(list_faults().size(), 2);
  event_loops.clear();
  EXPECT_EQ(list_faults().size(), 1);
}

TEST_F(AdminService, BlockNeedsAKnownKeyAndTheSubstationsConfirmation) {
  const OperatorKey key = generate_operator_key("ada");
  primary.master.area.operators = standby.master.area.operators = {make_operator_config(key)};
  const MasterClients clients = make_clients();
  OperatorOrder order{.scope = OrderScope::breaker,
                      .target = resolve_targets(clients, {.breaker = std::string("alder/") + kZoneName}).id};
  order.issued_at = std::chrono::system_clock::now();
  EXPECT_EQ(order.target, 1);
  EXPECT_THROW(resolve_targets(clients, {.breaker = "alder/2"}), InputError);
  MasterStatus status = make_status(true);
  status.substations[0].has_current_orders = true;
  status.recent_orders = {{.order_id = get_order_id(sign_order(order, key)),
                           .required_copy_count = 1,
                           .unconfirmed_substations = {kSubstation}}};
  start_master(primary, status);
  EXPECT_THAT(execute_order(clients, order, generate_operator_key("ada"), 0s).text, HasSubstr("unknown_operator"));
  EXPECT_EQ(order_count, 0);

  const OrderReport report = execute_order(clients, order, key, 300ms);
  EXPECT_FALSE(report.is_confirmed);
  EXPECT_THAT(report.text, HasSubstr("NOT confirmed by alder: 0 of the required 1 substations"));

  status.recent_orders[0].copy_count = 1;
  status.recent_orders[0].unconfirmed_substations.clear();
  start_master(standby, status);
  EXPECT_TRUE(execute_order(clients, order, key, 60s).is_confirmed);
  EXPECT_EQ(order_count, 3);
}

TEST_F(AdminService, RejectionSaysWhetherTheAuditHoldsIt) {
  const OperatorKey key = generate_operator_key("ada");
  primary.master.area.operators = {make_operator_config(key)};
  order_result = OrderResult::superseded;
  start_master(primary, make_status(true));
  const OperatorOrder order{.issued_at = std::chrono::system_clock::now()};
  EXPECT_THAT(execute_order(make_clients(), order, key, 0s).text, HasSubstr("not yet in the audit"));
  log.is_syncing = true;
  EXPECT_THAT(execute_order(make_clients(), order, key, 0s).text,
              testing::AllOf(HasSubstr("superseded"), testing::Not(HasSubstr("not yet in the audit"))));
}

TEST_F(AdminService, BlockThatAwaitsItsAcceptanceDelaysNoStatusAndNoOtherOrder) {
  const OperatorKey key = generate_operator_key("ada");
  primary.master.area.operators = {make_operator_config(key)};
  primary.master.area.timing.command_deadline = 1min;
  start_master(primary, make_status(true));
  ByteVector body;
  append_encoded(body, sign_order({}, key));
  const std::string request =
      "POST /api/v1/orders HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + std::to_string(body.size()) + "\r\n\r\n" +
      std::string(body.begin(), body.end());
  OpenConnections blocks(*read_published_address(primary.runtime.data_directory), 20, request);
  while (order_count == 0) {
    std::this_thread::sleep_for(1ms);
  }
  const MasterClients clients = make_clients();
  EXPECT_FALSE(clients.front().fetch_status().contains("error"));
  EXPECT_NO_THROW(clients.front().post_orders(std::array{sign_order({.action = OrderAction::unblock}, key)}));
  EXPECT_EQ(blocks.count_pending(), 20);
}

TEST_F(AdminService, OrderIsDatedAfterAPostdatedOneOnItsSetting) {
  const OperatorKey key = generate_operator_key("ada");
  primary.master.area.operators = {make_operator_config(key)};
  const OperatorOrder block{.area = primary.master.area.id};
  OperatorOrder expected = block;
  expected.issued_at = to_tick(std::chrono::system_clock::now() + 1h);
  MasterStatus status = make_status(true);
  status.postdated_orders = {{.action = OrderAction::unblock, .issued_at = expected.issued_at - 1ms},
                             {.action = OrderAction::shadow_off, .issued_at = expected.issued_at + 1h}};
  status.recent_orders = {{.order_id = get_order_id(sign_order(expected, key))}};
  start_master(primary, status);
  EXPECT_TRUE(execute_order(make_clients(), block, key, 10s).is_confirmed);
}

TEST_F(AdminService, IdleConnectionsDelayNoOrderAndNoQuery) {
  const OperatorKey key = generate_operator_key("ada");
  primary.master.area.operators = {make_operator_config(key)};
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5)}});
  httplib::Client client(start_master(primary, make_status(true)));
  const MasterClients clients = make_clients();
  OperatorOrder order{.scope = OrderScope::breaker,
                      .target = resolve_targets(clients, {.breaker = std::string("alder/") + kZoneName}).id};
  for (const std::size_t count : {70U, 2000U}) {
    for (const char* text : {"", "GET / HT"}) {
      OpenConnections idle_clients(*read_published_address(primary.runtime.data_directory), count, text);
      order.issued_at = std::chrono::system_clock::now();
      EXPECT_NO_THROW(clients.front().post_orders(std::array{sign_order(order, key)}));
      EXPECT_THAT(client.Get("/api/v1/decisions")->body, HasSubstr("7-1-5"));
      // The answers did not have to wait for the idle connections' timeout.
      EXPECT_GE(idle_clients.count_pending(), 70);
    }
  }
  EXPECT_EQ(order_count, 4);
}

TEST_F(AdminService, PollerAsksAHungMasterForNoLogAndForgetsAnAreaThatStopsAnswering) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor hung_master(context, {boost::asio::ip::address_v4::loopback(), 0});
  standby.admin.listen_address = "127.0.0.1:" + std::to_string(hung_master.local_endpoint().port());
  write_log(primary.runtime.data_directory, {.entries = {make_command_entry(5)}});
  start_master(primary, make_status(true));
  const MasterClients clients = make_clients();
  const AreaPoller poller({&clients.front(), &clients.back()});
  poller.wait_for_first_poll();
  const auto wait_for_state = [&](const char* state) {
    OrderedJson summary;
    while ((summary = poller.get_summary())["state"] != state) {
      std::this_thread::sleep_for(10ms);
    }
    return summary;
  };
  EXPECT_EQ(wait_for_state("degraded")["errors"][0]["name"], "standby");
  MergedHistory history(poller.make_history_sources(), PageQuery{});
  EXPECT_TRUE(history.read_fault());
  EXPECT_THAT(history.get_errors(), testing::ElementsAre(HasSubstr("standby: no answer within 750 ms")));

  event_loops.clear();
  const OrderedJson summary = wait_for_state("unknown");
  EXPECT_TRUE(summary["holder"].is_null());
  EXPECT_GT(summary["age_ms"].get<int>(), 0);
}

TEST_F(AdminService, PollerWaitsOnlyOnceForAStalledRemoteLog) {
  write_log(directory.get_path() / "remote", {.entries = {make_command_entry(5)}});
  const AreaCatalog catalog(primary);
  std::atomic<bool> is_stalled = true;
  const auto read_page = [&](const PageQuery& query) {
    is_stalled.wait(true);
    return read_log_page(directory.get_path() / "remote", query);
  };
  const auto get_status = [&](const HttpRequest&) {
    return make_json_response(make_status_json(catalog, make_status(true)));
  };
  const HttpServer master({.listen_address = "127.0.0.1:0"},
                          {{kStatusPath, {get_status}}, {kLogPath, make_log_route({&catalog, read_page})}});
  primary.admin.listen_address = to_string(master.get_local_address());
  const MasterClients clients = make_clients();
  const AreaPoller poller({&clients.front()});
  poller.wait_for_first_poll();
  const auto read_fault = [&] { return MergedHistory(poller.make_history_sources(), PageQuery{}).read_fault(); };
  EXPECT_FALSE(read_fault());
  // Each would take the request timeout of 2 s if it asked the master.
  const auto started_at = std::chrono::steady_clock::now();
  for (int query_index = 0; query_index < 10; ++query_index) {
    EXPECT_FALSE(read_fault());
  }
  EXPECT_LT(std::chrono::steady_clock::now() - started_at, 20s);

  is_stalled = false;
  is_stalled.notify_all();
  while (!read_fault()) {
    std::this_thread::sleep_for(10ms);
  }
}

TEST_F(AdminService, PageShowsLiveDataAsTextInChromium) {
  if (!is_browser_installed()) {
    GTEST_SKIP() << "chromium is not installed";
  }
  write_log(primary.runtime.data_directory, {.entries = {make_decision_entry(kPrimary, 5), make_command_entry(5)}});
  const std::string page = render_page(start_master(primary, make_status(true)));
  const std::string body = page.substr(page.find("<h1>"));
  for (const char* text :
       {">protected<", ">primary<", "&lt;b&gt;Alder", "15 ms deadline", "wabp explain 7-1-5", "incomplete"}) {
    EXPECT_THAT(body, HasSubstr(text));
  }
}

}  // namespace
}  // namespace wabp
