// SQLite changes files only through the functions that this file interposes.

#include <sys/stat.h>
#include <unistd.h>
#include <limits>
#include <thread>

#include "testbed/injection/preload/interposition.hpp"
#include "testbed/injection/undo_journal.hpp"

namespace wabp {
namespace {

/// Returns nullptr unless writes are journaled. Never destroyed, because the log thread may outlive static objects.
const UndoJournal* find_undo_journal() {
  static const char* const directory = std::getenv(kUndoDirectoryVariable);
  static const UndoJournal* const journal = directory != nullptr ? new UndoJournal(directory) : nullptr;
  return journal;
}

void wait_while_stalled() {
  while (get_injection_page().is_disk_stalled) {
    std::this_thread::sleep_for(1ms);
  }
}

void record_range(int descriptor, off_t offset, off_t size) {
  if (const UndoJournal* journal = find_undo_journal()) {
    journal->record_range(descriptor, offset, size);
  }
}

int sync_file(int descriptor, int (*sync_function)(int)) {
  wait_while_stalled();
  const int result = sync_function(descriptor);
  const UndoJournal* journal = find_undo_journal();
  struct stat status {};
  if (result == 0 && journal != nullptr && ::fstat(descriptor, &status) == 0) {
    journal->discard_records(status.st_ino);
  }
  return result;
}

}  // namespace

WABP_INTERPOSED ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  wait_while_stalled();
  if (get_injection_page().is_disk_full) {
    errno = ENOSPC;
    return -1;
  }
  record_range(descriptor, offset, static_cast<off_t>(size));
  return WABP_ORIGINAL(pwrite64)(descriptor, bytes, size, offset);
}

WABP_INTERPOSED int ftruncate64(int descriptor, off64_t size) noexcept {
  record_range(descriptor, size, std::numeric_limits<off_t>::max());
  return WABP_ORIGINAL(ftruncate64)(descriptor, size);
}

WABP_INTERPOSED int fsync(int descriptor) { return sync_file(descriptor, WABP_ORIGINAL(fsync)); }

WABP_INTERPOSED int fdatasync(int descriptor) { return sync_file(descriptor, WABP_ORIGINAL(fdatasync)); }

WABP_INTERPOSED int unlink(const char* path) noexcept {
  const UndoJournal* journal = find_undo_journal();
  struct stat status {};
  if (journal != nullptr && ::stat(path, &status) == 0) {
    journal->discard_records(status.st_ino);
  }
  return WABP_ORIGINAL(unlink)(path);
}

}  // namespace wabp
