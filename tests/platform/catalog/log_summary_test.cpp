#include "platform/storage/log_summary.hpp"

#include <gmock/gmock.h>
#include <thread>

#include "operations/history/log_page.hpp"
#include "platform/storage/log_directory.hpp"
#include "protocol/orders/order_signature.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "protocol/replication/replayed_orders.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;

class LogSummaryTest : public testing::Test {
 protected:
  static constexpr Tick kFirstOrderTime{1'700'000'000s};

  struct SilentSender final : MessageSender {
    Timestamp send_message(NodeId /*destination*/, const Message& /*message*/, Timestamp now) override { return now; }
  };

  static OrderEntry make_order(OrderAction action, Duration time, const OperatorKey& key,
                               std::uint32_t generation = 0) {
    return {sign_order({.action = action,
                        .scope = OrderScope::zone,
                        .target = to_underlying(kLoggedZone),
                        .issued_at = kFirstOrderTime + time,
                        .zone_generation = generation},
                       key)};
  }

  SqliteDatabase open_database() const { return {directory.get_path() / "log.sqlite", AccessMode::read_write}; }

  /// Leaves the state as releases up to 0.7.0 write it.
  void remove_summary_state() const {
    const ByteVector state = encode_state_blob(read_log_page(directory.get_path(), {}).state);
    SqliteStatement(open_database(), "UPDATE state SET value = ?").execute_update(state);
  }

  std::string dump_summary() const {
    const SqliteDatabase database = open_database();
    SqliteStatement select(database, "SELECT count(*), sum(checksum >> 16) FROM summaries");
    std::string text;
    select.for_each_row([&] {
      text = std::to_string(select.get_integer(0)) + " rows, " + std::to_string(select.get_integer(1));
      return false;
    });
    return text;
  }

  std::vector<std::uint64_t> list_sequences(const std::vector<OperatorConfig>& operators = {}) const {
    return read_log_snapshot(directory.get_path(), [&](LogStore& store, const LogState& /*state*/) {
      return list_replayed_sequences(store, operators);
    });
  }

  /// Runs a substation's log until it has been verified, and returns the replayed orders.
  std::vector<OrderEntry> run_substation(const std::vector<LogEntry>& entries = {}) {
    SqliteLogStore store(directory.get_path(), AccessMode::read_write);
    const auto log = make_deterministic_log_service(make_log_substation(), store, Incarnation{});
    std::ranges::for_each(entries, [&](const LogEntry& entry) { log->append_entry(entry); });
    std::vector<OrderEntry> orders;
    SilentSender sender;
    for (Timestamp now = kFirstOrderTime; now < kFirstOrderTime + 1s; now += 1ms) {
      log->on_timer(now, sender);
      while (const LogEntry* entry = log->read_replayed_entry()) {
        orders.push_back(std::get<OrderEntry>(*entry));
      }
    }
    corruption_count = log->get_status().corruption_count;
    return orders;
  }

  TemporaryDirectory directory;
  OperatorKey first_key = generate_operator_key("first");
  OperatorKey second_key = generate_operator_key("second");
  std::uint64_t corruption_count = 0;
};

TEST_F(LogSummaryTest, ReplaysTheLatestOrderOfEachSettingAndOperator) {
  write_log(directory.get_path(),
            {.entries = {
                 make_order(OrderAction::unblock, 1s, first_key), make_order(OrderAction::block, 3s, first_key),
                 make_order(OrderAction::unblock, 2s, first_key), make_order(OrderAction::unblock, 4s, second_key),
                 make_order(OrderAction::unblock, 5s, first_key, 1), make_order(OrderAction::shadow_off, 6s, first_key),
                 make_order(OrderAction::trip_test, 7s, first_key), make_order(OrderAction::adopt, 8s, first_key),
                 make_order(OrderAction::release, 9s, first_key)}});
  EXPECT_THAT(list_sequences(), ElementsAre(2, 4, 5, 6, 7, 9));
  remove_summary_state();
  EXPECT_THAT(list_sequences(), ElementsAre(2, 4, 5, 6, 7, 9));
}

TEST_F(LogSummaryTest, MasterReplaysABlockThatAnotherKeyOfItsOperatorHasLifted) {
  const OperatorKey other_key = generate_operator_key(first_key.name);
  write_log(directory.get_path(), {.entries = {make_order(OrderAction::block, 1s, first_key),
                                               make_order(OrderAction::unblock, 2s, other_key)}});
  EXPECT_THAT(list_sequences({make_operator_config(first_key)}), ElementsAre(1, 2));
  EXPECT_THAT(list_sequences({make_operator_config(other_key)}), ElementsAre(2));
}

TEST_F(LogSummaryTest, SupersededOrderIsReadBackIfTheNodeAppendsItAgain) {
  const OrderEntry block = make_order(OrderAction::block, 1s, first_key);
  const OrderEntry unblock = make_order(OrderAction::unblock, 2s, first_key);
  write_log(directory.get_path(), {.entries = {block, unblock}});
  EXPECT_THAT(run_substation({block}), ElementsAre(unblock, block));
}

TEST_F(LogSummaryTest, MissingOrderRowLosesNoBlock) {
  const OrderEntry block = make_order(OrderAction::block, 1s, first_key);
  write_log(directory.get_path(), {.entries = {block}});
  open_database().execute_sql("DELETE FROM summaries");
  EXPECT_THAT(run_substation(), ElementsAre(block));
  EXPECT_EQ(corruption_count, 1);
}

TEST_F(LogSummaryTest, VerificationFindsAMissingOrAlteredRow) {
  for (const char* sql : {"DELETE FROM summaries WHERE kind >= 9", "UPDATE summaries SET major = major + 1"}) {
    write_log(directory.get_path(),
              {.entries = {CoverageEntry{kSubstation, {}, kFirstOrderTime + 1s, {{kSubstation, kFirstOrderTime}}}}});
    open_database().execute_sql(sql);
    SqliteLogStore store(directory.get_path(), AccessMode::read_write);
    store.open_log();
    store.start_structure_check();
    EXPECT_THROW(
        while (!store.poll_structure_check()) { std::this_thread::yield(); }, CorruptionError)
        << sql;
  }
}

TEST_F(LogSummaryTest, MigrationBuildsTheSameRows) {
  LogContents contents;
  for (int index = 0; index < 2000; ++index) {
    const Tick tick = kFirstOrderTime + index * 1s;
    contents.entries.emplace_back(make_decision_entry(kPrimary, index + 1));
    contents.entries.emplace_back(OrderEntry{{{.scope = OrderScope::zone, .target = index % 7U, .issued_at = tick}}});
    contents.entries.emplace_back(
        CoverageEntry{kPrimary, {}, tick + 500ms, {{kMasterServiceId, kFirstOrderTime}, {kSubstation, tick}}});
  }
  write_log(directory.get_path(), contents);
  const std::string expected_rows = dump_summary();
  // The second case is a log that an earlier release has continued.
  for (const char* sql : {"DROP TABLE summaries", "UPDATE summaries SET major = major + 1000000000 WHERE kind = 0"}) {
    remove_summary_state();
    open_database().execute_sql(sql);
    const PageQuery query{
        .last = Tick{}, .includes_coverage = true, .coverage = {{kFirstOrderTime + 10s, kFirstOrderTime + 12s}}};
    EXPECT_THAT(read_log_page(directory.get_path(), query).entries, testing::SizeIs(testing::Ge(2000)));
    EXPECT_THAT(run_substation(), testing::SizeIs(7));
    EXPECT_EQ(corruption_count, 0);
    EXPECT_EQ(dump_summary(), expected_rows);
    EXPECT_THAT(read_log_page(directory.get_path(), query).entries, testing::SizeIs(testing::Le(10)));
    EXPECT_EQ(read_log(directory.get_path()).entries, contents.entries);
  }
}

}  // namespace
}  // namespace wabp
