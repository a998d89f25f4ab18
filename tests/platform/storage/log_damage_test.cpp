#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "common/core/random.hpp"
#include "platform/storage/stored_format.hpp"
#include "platform/storage/threaded_log_fixture.hpp"
#include "protocol/replication/deterministic_log_service.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// The content of each file of a log, by name.
using LogImage = std::map<std::string, std::string>;

constexpr std::size_t kSectorSize = 512;
constexpr std::size_t kFrameSize = 24 + 4096;

std::string encode_blob_text(const LogEntry& entry) {
  const ByteVector bytes = encode_entry(entry);
  ByteVector blob;
  encode_entry_blob({.entry_hash = compute_log_hash(bytes), .entry_bytes = bytes}, blob);
  return {blob.begin(), blob.end()};
}

bool contains_text(const LogImage& image, std::string_view text) {
  return std::ranges::any_of(image, [&](const auto& file) { return file.second.find(text) != std::string::npos; });
}

/// A decision that SQLite splits across pages.
DecisionEntry make_large_decision(int number) {
  DecisionEntry entry = make_decision_entry(kPrimary, number);
  Random random(number);
  entry.evidence.records.resize(entry.evidence.records.capacity() - number % 20);
  for (auto& record : entry.evidence.records) {
    record = {{.terminal = static_cast<TerminalId>(random.draw_index(60'000))}};
    record.record.checkpoints.resize(record.record.checkpoints.capacity());
    record.tags.resize(record.tags.capacity());
  }
  return entry;
}

class ConfirmationRecorder final : public MessageSender {
 public:
  Timestamp send_message(NodeId /*destination*/, const Message& message, Timestamp now) override {
    has_confirmed |= std::holds_alternative<LogConfirmation>(message);
    return now;
  }

  bool has_confirmed = false;
};

/// A master without a peer. Half of its entries are in the database, with the catalog, and half in the WAL.
class LogDamage : public testing::Test {
 protected:
  LogDamage() {
    for (int run_index = 0; run_index < 2; ++run_index) {
      start_master();
      for (int commit_index = 0; commit_index < 6; ++commit_index) {
        image_before_last_commit = read_image();
        entry_count_before_last_commit = entries.size();
        commit_entries();
      }
      crash_image = read_image();
      stop_master();
    }
    stopped_image = read_image();
  }

  void commit_entries() {
    const auto append_entry = [&](const LogEntry& entry) { service->append_entry(entries.emplace_back(entry)); };
    for (int index = 0; index < 20; ++index) {
      append_entry(make_decision_entry(kPrimary, static_cast<int>(entries.size())));
    }
    append_entry(make_large_decision(static_cast<int>(entries.size())));
    append_entry(CoverageEntry{.reporter = kPrimary, .until = Tick{entries.size() * 1ms}});
    service->flush_entries();
  }

  /// Runs the master until it has verified its log.
  void start_master() {
    const auto check_log = [](const std::vector<CatalogEntry>&) { throw ForeignLogError("the log has no catalog"); };
    service = make_deterministic_log_service(make_log_master(kPrimary),
                                             store.emplace(directory.get_path(), AccessMode::read_write), Incarnation{},
                                             {{CatalogEntry{}}, check_log});
    ConfirmationRecorder recorder;
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    for (Timestamp now; !recorder.has_confirmed && std::chrono::steady_clock::now() < deadline; now += 10ms) {
      service->on_timer(now, recorder);
      std::this_thread::yield();
    }
    EXPECT_TRUE(recorder.has_confirmed);
  }

  void stop_master() {
    service.reset();
    store.reset();
  }

  LogImage read_image(const fs::path& subdirectory = {}) const {
    LogImage image;
    for (const char* name : kLogFileNames) {
      if (fs::exists(directory.get_path() / subdirectory / name)) {
        image[name] = directory.read_file(subdirectory / name);
      }
    }
    return image;
  }

  void write_image(const LogImage& image) const {
    fs::remove_all(directory.get_path());
    fs::create_directory(directory.get_path());
    for (const auto& [name, content] : image) {
      directory.write_file(name, content);
    }
  }

  /// Starts the master on `image`, lets it log one more entry, and returns the indices of the `entries` that it lost.
  std::vector<std::size_t> find_lost_entries(const LogImage& image) {
    write_image(image);
    start_master();
    service->append_entry(EpochEntry{});
    service->flush_entries();
    stop_master();
    const EncodedLog log = read_encoded_log(directory.get_path());
    EXPECT_FALSE(log.metadata.is_corrupt);
    const std::set<ByteVector> kept_entries(log.entries.begin(), log.entries.end());
    EXPECT_TRUE(kept_entries.contains(encode_entry(EpochEntry{})));
    EXPECT_TRUE(read_indexed_entries() == kept_entries);
    std::vector<std::size_t> lost_indices;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const bool is_kept = kept_entries.contains(encode_entry(entries[index]));
      if (std::holds_alternative<CoverageEntry>(entries[index])) {
        EXPECT_TRUE(lost_indices.empty() || !is_kept) << "coverage entry " << index << " follows a lost entry";
      } else if (!is_kept) {
        lost_indices.push_back(index);
      }
    }
    return lost_indices;
  }

  std::set<ByteVector> read_indexed_entries() const {
    return read_log_snapshot(directory.get_path(), [](SqliteLogStore& reader, const LogState&) {
      std::set<ByteVector> indexed_entries;
      reader.read_tick_range(Tick::min(), Tick::max(), SortOrder::descending, [&](const LogRecord& record) {
        return indexed_entries.emplace(record.entry_bytes.begin(), record.entry_bytes.end()).second;
      });
      return indexed_entries;
    });
  }

  bool is_salvaged() const { return fs::exists(directory.get_path() / "corrupt-1"); }

  TemporaryDirectory directory;
  std::optional<SqliteLogStore> store;
  std::unique_ptr<DeterministicLogService> service;
  std::vector<LogEntry> entries;
  LogImage stopped_image;
  LogImage crash_image;
  LogImage image_before_last_commit;
  std::size_t entry_count_before_last_commit = 0;
};

TEST_F(LogDamage, IntactLogIsNotSalvaged) {
  for (const LogImage& image : {stopped_image, crash_image}) {
    EXPECT_THAT(find_lost_entries(image), testing::IsEmpty());
    EXPECT_FALSE(is_salvaged());
  }
}

TEST_F(LogDamage, TornLastWriteIsNotDamage) {
  const std::string& whole_wal = crash_image["log.sqlite-wal"];
  for (std::size_t offset = image_before_last_commit["log.sqlite-wal"].size(); offset < whole_wal.size();
       offset += kFrameSize / 2) {
    for (const std::string& wal :
         {whole_wal.substr(0, offset), std::string(whole_wal).replace(offset, kSectorSize, kSectorSize, '\0')}) {
      LogImage image = image_before_last_commit;
      image["log.sqlite-wal"] = wal;
      EXPECT_THAT(find_lost_entries(image), testing::Each(testing::Ge(entry_count_before_last_commit)));
      EXPECT_FALSE(is_salvaged()) << offset;
    }
  }
}

// See journal/bugs/damaged-last-commit-reads-as-torn.md.
TEST_F(LogDamage, DamagedLastCommitIsNoticed) {
  crash_image["log.sqlite-wal"][image_before_last_commit["log.sqlite-wal"].size() + 20] ^= 1;
  EXPECT_THAT(find_lost_entries(crash_image), testing::IsEmpty());
  crash_image.erase("log.sqlite-shm");
  const auto lost_entries = find_lost_entries(crash_image);
  EXPECT_THAT(lost_entries, has_known_bug("damage to the last commit reads as a torn write", testing::IsEmpty(),
                                          testing::Each(testing::Ge(entry_count_before_last_commit))));
}

TEST_F(LogDamage, DamageToTheLastEntriesOfAnIdleLogIsNoticed) {
  start_master();
  const std::size_t offset = read_image().at("log.sqlite-wal").size() + 20;
  commit_entries();
  ConfirmationRecorder recorder;
  for (Timestamp now{1h}; now < Timestamp{1h + 2s}; now += 10ms) {
    service->on_timer(now, recorder);
  }
  LogImage image = read_image();
  stop_master();
  image["log.sqlite-wal"].at(offset) ^= 1;
  image.erase("log.sqlite-shm");
  EXPECT_THAT(find_lost_entries(image), testing::IsEmpty());
}

TEST_F(LogDamage, FlippedBitInTheWalLosesNoEntryOfAnySizeAndKeepsTheFiles) {
  ASSERT_GT(encode_entry(make_large_decision(0)).size(), 4096);
  crash_image.erase("log.sqlite-shm");
  for (const std::size_t offset : {std::size_t{17}, 32 + 2 * kFrameSize + 20}) {
    LogImage image = crash_image;
    image["log.sqlite-wal"][offset] ^= 1;
    EXPECT_THAT(find_lost_entries(image), testing::IsEmpty());
    EXPECT_TRUE(read_image("corrupt-1") == image);
  }
}

TEST_F(LogDamage, ReopenedLogDoesNotDependOnItsRecoveredFrames) {
  write_image(crash_image);
  start_master();
  const LogImage database_only{{"log.sqlite", read_image().at("log.sqlite")}};
  stop_master();
  EXPECT_THAT(find_lost_entries(database_only), testing::IsEmpty());
}

TEST_F(LogDamage, FlippedKeyInTheRootPageIsSalvaged) {
  // The table `records` starts at page 3, which ends with the key of its first cell.
  stopped_image["log.sqlite"].at(3 * 4096 - 1) ^= 32;
  EXPECT_THAT(find_lost_entries(stopped_image), testing::IsEmpty());
  EXPECT_TRUE(is_salvaged());
}

TEST_F(LogDamage, QueryKeepsAWalWithoutItsDatabase) {
  crash_image["log.sqlite"].clear();
  write_image(crash_image);
  EXPECT_TRUE(read_log(directory.get_path()).is_corrupt);
  EXPECT_TRUE(read_image() == crash_image);
}

TEST_F(LogDamage, NodeStartsAfterACrashDuringASalvageThatLostTheCatalog) {
  crash_image.erase("log.sqlite");
  write_image(crash_image);
  store.emplace(directory.get_path(), AccessMode::read_write).mark_corrupt();
  EXPECT_GT(store->open_log().end.entry_count, 0);
  stop_master();
  EXPECT_NO_THROW(start_master());
}

/// Applies one damage to the file `name` of `image`.
void apply_random_damage(LogImage& image, const std::string& name, Random& random) {
  std::string& content = image.at(name);
  std::size_t offset = random.draw_index(content.size());
  // Half of the damages go to the headers of pages and frames.
  if (random.draw_index(2) == 0) {
    offset -= offset % (name == "log.sqlite-wal" ? kFrameSize : 4096);
    offset = std::min(offset + random.draw_index(128), content.size() - 1);
  }
  const auto sector = content.begin() + static_cast<std::ptrdiff_t>(offset - offset % kSectorSize);
  const auto sector_size = std::min<std::ptrdiff_t>(kSectorSize, content.end() - sector);
  switch (random.draw_index(10)) {
    case 0:
      image.erase(name);
      break;
    case 1:
      content.resize(offset);
      break;
    case 2:
      std::fill_n(sector, sector_size, '\0');
      break;
    case 3:
      std::fill_n(sector, sector_size, '\xff');
      break;
    case 4:
      std::generate_n(sector, sector_size, [&] { return static_cast<char>(random.draw_bits()); });
      break;
    default:
      content[offset] = static_cast<char>(content[offset] ^ (1 << random.draw_index(8)));
      break;
  }
}

/// Returns whether `damaged` lacks `entry`, or if SQLite has split it, lacks one of the pages that hold a part of it.
bool is_entry_damaged(const LogEntry& entry, const LogImage& original, const LogImage& damaged) {
  const std::string blob = encode_blob_text(entry);
  if (contains_text(original, blob)) {
    return !contains_text(damaged, blob);
  }
  constexpr std::size_t kPartSize = 200;
  for (const auto& [name, content] : original) {
    const auto [first_page_offset, page_size] =
        name == "log.sqlite-wal" ? std::array<std::size_t, 2>{32, kFrameSize} : std::array<std::size_t, 2>{0, 4096};
    for (std::size_t index = 0; index + kPartSize <= blob.size(); index += kPartSize) {
      const std::size_t offset = content.rfind(blob.substr(index, kPartSize));
      if (offset != std::string::npos &&
          !contains_text(damaged, content.substr(offset - (offset - first_page_offset) % page_size, page_size))) {
        return true;
      }
    }
  }
  return false;
}

TEST_F(LogDamage, AnyErasedSectorLosesOnlyItsEntries) {
  for (std::size_t offset = 0; offset < stopped_image["log.sqlite"].size(); offset += kSectorSize) {
    LogImage image = stopped_image;
    image["log.sqlite"].replace(offset, kSectorSize, kSectorSize, '\xff');
    for (const std::size_t index : find_lost_entries(image)) {
      ASSERT_TRUE(is_entry_damaged(entries[index], stopped_image, image)) << "offset " << offset << ", entry " << index;
    }
  }
}

/// The parameter is the first of 100 seeds.
class RandomLogDamage : public LogDamage, public testing::WithParamInterface<int> {};

TEST_P(RandomLogDamage, NodeStartsAndLosesOnlyDamagedEntriesWithTheirCoverage) {
  for (int seed = GetParam(); seed < GetParam() + 100; ++seed) {
    Random random(seed);
    const LogImage& original = seed % 3 == 0 ? stopped_image : crash_image;
    const std::string name = kLogFileNames.at(random.draw_index(5) % original.size());
    SCOPED_TRACE(fmt::format("seed {}, {}", seed, name));
    LogImage image = original;
    apply_random_damage(image, name, random);
    for (const std::size_t index : find_lost_entries(image)) {
      ASSERT_TRUE(is_entry_damaged(entries[index], original, image)) << "entry " << index << " was intact";
      ASSERT_TRUE(is_salvaged() || !contains_text(image, "SQLite")) << "the loss was not detected";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLogDamage, testing::Range(0, 1000, 100));

}  // namespace
}  // namespace wabp
