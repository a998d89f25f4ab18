// Compares the answers from a log's summary with those from all its coverage entries.

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "operations/history/decision_record.hpp"
#include "platform/storage/log_directory.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

constexpr Tick kSelectionStart{1'700'000'000s};
constexpr std::array kCoveredSubstations{NodeId{10}, NodeId{11}, NodeId{12}};

/// Writes what two masters and their substations log through dropouts, restarts, reboots and clock steps.
class CoverageGenerator {
 public:
  CoverageGenerator(std::uint64_t seed, bool has_clock_errors) : random_(seed), has_clock_errors_(has_clock_errors) {}

  std::vector<LogEntry> draw_entries(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      now_ += draw_duration(random_.draw_bernoulli(0.05) ? 300s : 2s) + 1ms;
      if (has_clock_errors_ && random_.draw_bernoulli(0.01)) {
        step_clocks();
      }
      for (const NodeId substation : kCoveredSubstations) {
        run_substation(substation);
      }
      for (const NodeId master : {kPrimary, kStandby}) {
        run_master(master);
      }
    }
    return std::move(entries_);
  }

  Tick get_end() const { return now_; }

 private:
  struct Master {
    std::optional<Tick> process_start;
    Tick followed_from;
    Tick logged_until;
    Tick previous_end = kSelectionStart;
    Tick boot_id{1ms};
    Tick boot_time = kSelectionStart - 1h;
    std::map<NodeId, Tick> interval_starts;
  };

  Tick::duration draw_duration(Tick::duration limit) {
    return static_cast<std::int64_t>(random_.draw_index(limit / 1ms)) * 1ms;
  }

  /// A backward step happens while no master runs.
  void step_clocks() {
    const Tick::duration limit = random_.draw_bernoulli(0.5) ? 30s : 1000s;
    const auto step = draw_duration(2 * limit) - limit;
    for (auto& [id, master] : masters_) {
      if (master.process_start && step > 0s && random_.draw_bernoulli(0.5)) {
        CoverageEntry entry = make_entry(id, now_);
        entry.substations.push_back({kSkippedTimeId, now_ + step});
        entries_.emplace_back(entry);
      } else {
        master.process_start.reset();
      }
      master.interval_starts.clear();
      master.boot_time += step;
    }
    own_entries_.clear();
    now_ += step;
  }

  void run_substation(NodeId substation) {
    if (random_.draw_bernoulli(0.2)) {
      own_entries_.erase(substation);
      for (auto& [id, master] : masters_) {
        close_interval(id, substation);
      }
    } else if (const auto own = own_entries_.find(substation); own == own_entries_.end()) {
      CoverageEntry& entry = own_entries_[substation] = {substation, {}, {}, {{substation, now_ - 1ms}}};
      if (random_.draw_bernoulli(0.3)) {
        entry.substations.push_back({kProcessStartId, now_ - 1ms});
      }
    } else if (random_.draw_bernoulli(0.3)) {
      own->second.until = now_;
      entries_.emplace_back(own->second);
    }
  }

  void close_interval(NodeId id, NodeId substation) {
    Master& master = masters_[id];
    if (const auto start = master.interval_starts.extract(substation); start && master.process_start) {
      CoverageEntry entry = make_entry(id, std::min(master.logged_until + draw_duration(1s), now_ - 2ms));
      entry.substations.push_back({substation, start.mapped()});
      entries_.emplace_back(entry);
    }
  }

  void run_master(NodeId id) {
    Master& master = masters_[id];
    if (!master.process_start || random_.draw_bernoulli(0.02)) {
      master.interval_starts.clear();
      master.process_start = random_.draw_bernoulli(0.5) ? std::optional(now_) : std::nullopt;
      master.followed_from = now_;
      master.previous_end = master.logged_until == Tick{} ? now_ : master.logged_until;
      if (has_clock_errors_ && random_.draw_bernoulli(0.1)) {
        master.boot_id += 1ms;
        master.boot_time = now_ - 1s;
      }
      return;
    }
    master.followed_from = random_.draw_bernoulli(0.05) ? now_ : master.followed_from;
    CoverageEntry entry = make_entry(id, now_);
    for (const auto& [substation, own] : own_entries_) {
      if (random_.draw_bernoulli(0.1)) {
        close_interval(id, substation);
      } else {
        // A heartbeat may supply the substation's whole quiet interval.
        const bool has_heartbeat = !has_clock_errors_ && random_.draw_bernoulli(0.1);
        Tick& from = master.interval_starts.try_emplace(substation, now_ - 1ms).first->second;
        from = has_heartbeat ? own.substations.front().from : from;
        entry.substations.push_back({substation, from});
      }
    }
    master.logged_until = now_;
    entries_.emplace_back(entry);
  }

  CoverageEntry make_entry(NodeId id, Tick until) {
    const Master& master = masters_[id];
    CoverageEntry entry{id,
                        {},
                        until,
                        {{kMasterServiceId, *master.process_start},
                         {kMasterServiceId, master.followed_from},
                         {kOwnOrdersId, master.previous_end},
                         {kHostBootId, master.boot_id},
                         {kHostBootTimeId, master.boot_time}}};
    entry.substations.push_back({kSynchronizedId, *master.process_start + (has_clock_errors_ ? 5s : 0s)});
    return entry;
  }

  Random random_;
  bool has_clock_errors_;
  Tick now_ = kSelectionStart;
  std::map<NodeId, Master> masters_;
  std::map<NodeId, CoverageEntry> own_entries_;
  std::vector<LogEntry> entries_;
};

class CoverageSelectionTest : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  CoverageSelectionTest() {
    for (const NodeId substation : kCoveredSubstations) {
      config.master.zones.front().terminals.push_back({TerminalId{1}, substation});
    }
  }

  /// A `max_series_count` of 0 asks for all entries, as releases up to 0.7.0 do.
  MergedHistory open_history(const PageQuery& query, std::size_t max_series_count) const {
    const auto read_page = [this, max_series_count](PageQuery page_query) {
      page_query.coverage.max_series_count = max_series_count;
      page_query.coverage = max_series_count == 0 ? CoverageQuery{} : page_query.coverage;
      return decode_log_page(encode_log_page(read_log_page(directory.get_path(), page_query)));
    };
    return {{{&catalog, read_page, [] { return std::nullopt; }}}, query};
  }

  TemporaryDirectory directory;
  MasterDaemonConfig config{.master = make_log_master(kPrimary)};
  AreaCatalog catalog{config};
};

TEST_P(CoverageSelectionTest, GivesTheGapsOfAllEntries) {
  const auto [has_clock_errors, seed] = GetParam();
  CoverageGenerator generator(seed, has_clock_errors);
  write_log(directory.get_path(), {.entries = generator.draw_entries(300)});
  Random random(seed, 1);
  std::size_t gap_count = 0;
  for (int index = 0; index < 40; ++index) {
    const auto draw_duration = [&](Duration limit) {
      return static_cast<std::int64_t>(random.draw_index(limit / 1ms)) * 1ms;
    };
    const Tick first = kSelectionStart + draw_duration(generator.get_end() - kSelectionStart + 1min);
    const PageQuery query =
        index < 4 ? PageQuery{} : PageQuery{first, first + draw_duration(index % 2 == 0 ? 5s : 200s)};
    const std::size_t limit = index % 3 == 0 ? SIZE_MAX : random.draw_index(20);
    MergedHistory expected = open_history(query, 0);
    MergedHistory selected = open_history(query, index % 4 < 2 ? 16 : 1000);
    if (index % 10 == 3) {
      expected.select_orders();
      selected.select_orders();
    }
    const OrderedJson answer = describe_completeness(expected, limit);
    ASSERT_EQ(describe_completeness(selected, limit).dump(), answer.dump()) << "query " << index;
    gap_count += answer["gaps"].size();
  }
  EXPECT_GT(gap_count, 40);
}

INSTANTIATE_TEST_SUITE_P(RandomLog, CoverageSelectionTest, testing::Combine(testing::Bool(), testing::Range(1, 13)));

TEST_F(CoverageSelectionTest, IgnoresCoverageThatArrivesAfterTheFirstPage) {
  const auto make_interval = [](Duration from, Duration until) {
    CoverageEntry entry{kPrimary, {}, to_tick(kSelectionStart + until), {{kMasterServiceId, kSelectionStart}}};
    for (const NodeId substation : kCoveredSubstations) {
      entry.substations.push_back({substation, to_tick(kSelectionStart + from)});
    }
    return entry;
  };
  LogContents contents{.entries = {make_interval(0s, 100s)}};
  for (int second = 200; second < 300; ++second) {
    contents.entries.emplace_back(make_interval(second * 1s, (second + 1) * 1s));
  }
  write_log(directory.get_path(), contents);
  const PageQuery query{kSelectionStart + 1s, kSelectionStart + 299s};
  MergedHistory history = open_history(query, 4);
  EXPECT_FALSE(history.read_fault().has_value());

  RefusalEntry refusal{kPrimary, {{kLoggedZone, 1, kSelectionStart + 150s}, RefusalReason::bad_quality}};
  contents.entries.insert(contents.entries.end(), {refusal, make_interval(0s, 200s)});
  write_log(directory.get_path(), contents);
  const std::vector<AreaGap> gaps = history.find_gaps();
  ASSERT_THAT(gaps, testing::SizeIs(1));
  EXPECT_EQ(gaps[0].gap.ticks, (TickInterval{kSelectionStart + 100s, kSelectionStart + 200s}));
  EXPECT_THAT(open_history(query, 4).find_gaps(), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
