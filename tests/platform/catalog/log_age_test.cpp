// Counts the work of a query and of a start in a young and in an old log.
// See journal/bugs/costs-grow-with-the-age-of-the-log.md.

#include <gmock/gmock.h>

#include "operations/history/merged_history.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/storage/log_directory.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

class LogAge : public testing::Test {
 protected:
  static constexpr Tick kLogStart{1'700'000'000s};

  struct IdleSender final : MessageSender {
    Timestamp send_message(NodeId /*destination*/, const Message& /*message*/, Timestamp now) override { return now; }
  };

  /// Returns the number of log entries that `query` reads from the log in `directory`, which has no row.
  std::size_t count_queried_entries(const TemporaryDirectory& directory, const PageQuery& query) const {
    std::size_t entry_count = 0;
    const auto read_page = [&](const PageQuery& page_query) {
      LogPage page = read_log_page(directory.get_path(), page_query);
      entry_count += page.entries.size();
      return page;
    };
    const AreaCatalog catalog(config);
    MergedHistory history({{&catalog, read_page, [] { return std::nullopt; }}}, query);
    EXPECT_FALSE(history.read_fault().has_value());
    EXPECT_THAT(history.find_gaps(), testing::IsEmpty());
    EXPECT_THAT(history.get_errors(), testing::IsEmpty());
    return entry_count;
  }

  static CoverageEntry make_interval(Duration from, Duration until) {
    return {kPrimary,
            AreaId{},
            to_tick(kLogStart + until),
            {{kSubstation, to_tick(kLogStart + from)}, {kMasterServiceId, kLogStart}}};
  }

  MasterDaemonConfig config{.master = make_log_master(kPrimary)};
  IdleSender sender;
  /// Two quiet seconds, an hour after the last change.
  const PageQuery late_query{.first = kLogStart + 2h, .last = kLogStart + 2h + 2s};
};

TEST_F(LogAge, QueryReadsNoDropoutFromBeforeItsRange) {
  const auto count_entries = [&](int dropout_count) {
    std::vector<LogEntry> entries;
    entries.reserve(dropout_count + 1);
    for (int index = 0; index < dropout_count; ++index) {
      entries.emplace_back(make_interval(index * 1s, index * 1s + 600ms));
    }
    entries.emplace_back(make_interval(1h, 3h));
    const TemporaryDirectory directory;
    write_log(directory.get_path(), {.entries = entries, .is_history_complete = true});
    return count_queried_entries(directory, late_query);
  };
  const std::size_t young_count = count_entries(0);
  EXPECT_THAT(count_entries(1000), testing::Le(young_count + 100));
}

TEST_F(LogAge, QueryReadsNoCatalogFromBeforeItsRange) {
  config.master.zones.front().terminals = config.master.zones.front().breakers;
  const auto count_entries = [&](int change_count) {
    const TemporaryDirectory directory;
    for (int index = 0; index <= change_count; ++index) {
      ++config.master.zones.front().settings.pickup_milli_pu;
      SqliteLogStore store(directory.get_path(), AccessMode::read_write);
      const auto log = make_deterministic_log_service(config.master, store, Incarnation{},
                                                      make_log_catalog(make_catalog(config), "data"));
      log->record_catalog_use(kPrimary, kLogStart + index * 1min);
      if (index == change_count) {
        log->append_entry(make_interval(0s, 3h));
      }
      log->on_timer(kLogStart + index * 1min, sender);
      log->flush_entries();
    }
    return count_queried_entries(directory, late_query);
  };
  const std::size_t young_count = count_entries(0);
  // Each change has one entry for its catalog, and one for its use.
  EXPECT_THAT(count_entries(20), testing::Le(young_count + 25));
}

TEST_F(LogAge, StartReplaysNoSupersededOrder) {
  const auto count_replayed_orders = [&](int order_count) {
    std::vector<LogEntry> entries;
    entries.reserve(order_count);
    for (int index = 0; index < order_count; ++index) {
      entries.emplace_back(OrderEntry{{{.action = index % 2 == 0 ? OrderAction::block : OrderAction::unblock,
                                        .scope = OrderScope::zone,
                                        .target = to_underlying(kLoggedZone),
                                        .issued_at = kLogStart + index * 1s}}});
    }
    const TemporaryDirectory directory;
    write_log(directory.get_path(), {.entries = entries});
    SqliteLogStore store(directory.get_path(), AccessMode::read_write);
    const auto log = make_deterministic_log_service(make_log_substation(), store, Incarnation{});
    int replayed_count = 0;
    for (Timestamp now = kLogStart + 1h; !log->get_status().is_replay_complete && now < kLogStart + 1h + 10s;
         now += 1ms) {
      log->on_timer(now, sender);
      for (; log->read_replayed_entry() != nullptr; ++replayed_count) {
      }
    }
    EXPECT_TRUE(log->get_status().is_replay_complete);
    return replayed_count;
  };
  EXPECT_THAT(count_replayed_orders(2), testing::AnyOf(1, 2));
  EXPECT_THAT(count_replayed_orders(1000), testing::AllOf(testing::Ge(1), testing::Le(100)));
}

}  // namespace
}  // namespace wabp
