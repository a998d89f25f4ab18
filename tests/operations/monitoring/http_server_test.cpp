#include "operations/admin/http_server.hpp"

#include <gmock/gmock.h>
#include <httplib.h>
#include <latch>

#include "operations/monitoring/open_connections.hpp"

namespace wabp {
namespace {

TEST(HttpServer, RequestsThatWaitForTheDiskShareOneCallAndDelayNoOtherRoute) {
  std::latch disk_recovered(1);
  std::atomic<int> call_count = 0;
  const auto read_disk = [&](const HttpRequest&) {
    ++call_count;
    disk_recovered.wait();
    return HttpResponse{};
  };
  const HttpServer server(
      {.listen_address = "127.0.0.1:0"},
      {{"/log", {read_disk, /*may_block=*/true}}, {"/status", {[](const HttpRequest&) { return HttpResponse{}; }}}});
  OpenConnections clients(server.get_local_address(), 400, "GET /log HTTP/1.1\r\nHost: localhost\r\n\r\n");
  const auto wait_for_pending_count = [&](std::ptrdiff_t count) {
    while (clients.count_pending() > count) {
      std::this_thread::sleep_for(1ms);
    }
  };
  wait_for_pending_count(256);
  const OpenConnections idle_clients(server.get_local_address(), 600);
  const httplib::Result status = httplib::Client("http://" + to_string(server.get_local_address())).Get("/status");
  EXPECT_TRUE(status && status->status == 200);
  EXPECT_EQ(clients.count_pending(), 256);

  disk_recovered.count_down();
  wait_for_pending_count(0);
  EXPECT_THAT(call_count.load(), testing::AnyOf(1, 2));
}

TEST(PeriodicTask, RunsAgainAfterAnException) {
  std::atomic<int> call_count = 0;
  HttpServer server({}, {});
  server.schedule_periodic_task(1ms, [&] {
    if (++call_count == 1) {
      throw std::runtime_error("first call");
    }
  });
  for (int count = 0; count < 10'000 && call_count < 2; ++count) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_GE(call_count, 2);
}

}  // namespace
}  // namespace wabp
