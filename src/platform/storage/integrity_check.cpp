#include "platform/storage/integrity_check.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "protocol/replication/log_store.hpp"

namespace wabp {
namespace {

constexpr int kInstructionsPerCancellationCheck = 1000;

void check_integrity(SqliteDatabase database, IntegrityCheck::ContentCheck check_content,
                     std::atomic<bool>* is_cancelled) {
  sqlite3_progress_handler(
      database.get_handle(), kInstructionsPerCancellationCheck,
      [](void* flag) { return static_cast<std::atomic<bool>*>(flag)->load() ? 1 : 0; }, is_cancelled);
  SqliteStatement statement(database, "PRAGMA integrity_check(1)");
  statement.for_each_row([&] {
    const ByteSpan text = statement.get_blob(0);
    if (std::string message(text.begin(), text.end()); message != "ok") {
      std::ranges::replace(message, '\n', ' ');
      throw CorruptionError(fmt::format("SQLite's integrity check failed: {}", message));
    }
    return false;
  });
  check_content(database);
}

}  // namespace

IntegrityCheck::IntegrityCheck(SqliteDatabase database, int cache_size_kib, ContentCheck check_content) {
  database.set_cache_size(cache_size_kib);
  result_ = std::async(std::launch::async, check_integrity, std::move(database), check_content, &is_cancelled_);
}

bool IntegrityCheck::poll_result() const {
  if (result_.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  result_.get();
  return true;
}

}  // namespace wabp
