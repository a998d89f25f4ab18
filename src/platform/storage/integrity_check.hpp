#pragma once

#include <atomic>
#include <future>

#include "platform/storage/sqlite_database.hpp"

namespace wabp {

/// Runs SQLite's integrity check in a thread of its own, because it cannot be divided and would delay commits.
class IntegrityCheck {
 public:
  using ContentCheck = void (*)(const SqliteDatabase&);

  /// This process must have the file of `database` open for writing during the object's lifetime. `check_content` runs
  /// last, on the same snapshot.
  IntegrityCheck(SqliteDatabase database, int cache_size_kib, ContentCheck check_content);
  ~IntegrityCheck() { is_cancelled_ = true; }

  /// Returns whether the check has ended. Throws CorruptionError if it found damage, and StoreError if it failed.
  bool poll_result() const;

 private:
  std::atomic<bool> is_cancelled_ = false;
  std::shared_future<void> result_;
};

}  // namespace wabp
