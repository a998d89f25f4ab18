#include "operations/history/audit_trail.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitoring/logged_area.hpp"
#include "operations/monitoring/recording_log_service.hpp"
#include "protocol/orders/rejection_limiter.hpp"

namespace wabp {
namespace {

/// The primary rejects orders, and its coverage spans them by 200 s.
class DeferredRejection : public LoggedArea {
 protected:
  static constexpr Tick kServiceStart{1'800'000'000s};

  void reject_orders(int count) {
    for (; count > 0; --count) {
      limiter->add_rejection({kPrimary, now += 10ms});
    }
  }

  /// Returns the completeness, with `counted`: the rejections that are listed or in `omitted`.
  OrderedJson read_audit() {
    std::vector<LogEntry> entries = log.entries;
    entries.emplace_back(CoverageEntry{kPrimary, {}, kServiceStart + 200s, {{kMasterServiceId, kServiceStart}}});
    for (const MasterDaemonConfig* master : {&primary, &standby}) {
      write_log(master->runtime.data_directory, {.entries = entries, .is_history_complete = true});
    }
    const MasterClients clients = make_clients();
    MergedHistory history(get_history_sources(clients), PageQuery{});
    history.select_orders();
    const RejectedOrders rejections = read_rejected_orders(history);
    OrderedJson audit = describe_audit_completeness(history, rejections);
    std::uint64_t count = 0;
    for (const OrderedJson& row : rejections.descriptions) {
      count += 1 + row["omitted"].get<std::uint64_t>();
    }
    audit["counted"] = count;
    return audit;
  }

  Timestamp now = kServiceStart;
  RecordingLogService log;
  std::optional<RejectionLimiter> limiter{log};
};

TEST_F(DeferredRejection, IsAGapUntilItIsListedOrCounted) {
  reject_orders(RejectionLimiter::kBurstSize);
  EXPECT_EQ(read_audit()["complete"], true);
  int total_count = RejectionLimiter::kBurstSize;
  for (const int count : {1, 10}) {
    reject_orders(count);
    const OrderedJson pending = read_audit();
    EXPECT_EQ(pending["complete"], false);
    ASSERT_EQ(pending["gaps"].size(), 1);
    EXPECT_EQ(parse_time(pending["gaps"][0]["from"]), now - (count - 1) * 10ms);
    EXPECT_GE(parse_time(pending["gaps"][0]["until"]), limiter->get_next_deadline());
    limiter->log_deferred_rejections(now = limiter->get_next_deadline());
    EXPECT_EQ(read_audit()["complete"], true);
    EXPECT_EQ(read_audit()["counted"], total_count += count);
  }
}

TEST_F(DeferredRejection, StaysAGapAfterACrash) {
  reject_orders(30);
  limiter.emplace(log);
  reject_orders(25);
  limiter->log_deferred_rejections(kNever);
  const OrderedJson audit = read_audit();
  ASSERT_EQ(audit["gaps"].size(), 1);
  EXPECT_EQ(audit["gaps"][0]["from"], format_time(kServiceStart + 210ms));
  EXPECT_EQ(audit["counted"], 21 + 25);
}

}  // namespace
}  // namespace wabp
