#include "testbed/injection/undo_journal.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <algorithm>
#include <fstream>
#include <vector>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {
namespace {

/// A journal is a sequence of this header, each followed by `byte_count` bytes. It does not outlive its run.
struct UndoHeader {
  off_t file_size = 0;
  off_t offset = 0;
  off_t byte_count = 0;
};

struct UndoRecord {
  UndoHeader header;
  std::vector<char> bytes;
};

/// Ignores an incomplete last record, because the write that it precedes never started.
std::vector<UndoRecord> read_records(const std::filesystem::path& journal_path) {
  std::ifstream journal(journal_path, std::ios::binary);
  std::vector<UndoRecord> records;
  UndoRecord record;
  while (journal.read(reinterpret_cast<char*>(&record.header), sizeof record.header)) {
    record.bytes.resize(record.header.byte_count);
    if (journal.read(record.bytes.data(), record.header.byte_count)) {
      records.push_back(record);
    }
  }
  return records;
}

}  // namespace

void UndoJournal::record_range(int descriptor, off_t offset, off_t size) const {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0) {
    return;
  }
  std::vector<char> bytes(std::clamp<off_t>(status.st_size - offset, 0, size));
  const off_t byte_count = std::max<off_t>(::pread(descriptor, bytes.data(), bytes.size(), offset), 0);
  const UndoHeader header{status.st_size, offset, byte_count};
  std::ofstream journal(get_journal_path(status.st_ino), std::ios::binary | std::ios::app);
  journal.write(reinterpret_cast<const char*>(&header), sizeof header).write(bytes.data(), byte_count);
}

void UndoJournal::discard_records(ino_t inode) const {
  // The injection library interposes unlink(), but not unlinkat().
  ::unlinkat(AT_FDCWD, get_journal_path(inode).c_str(), 0);
}

void UndoJournal::undo_unsynced_writes(const std::filesystem::path& data_directory) const {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(data_directory)) {
    if (!entry.is_regular_file()) {
      continue;
    }
    const std::string operation = "cannot restore " + entry.path().string();
    const FileDescriptor file(check_system_call(::open(entry.path().c_str(), O_WRONLY | O_CLOEXEC), operation));
    struct stat status {};
    check_system_call(::fstat(file.get(), &status), operation);
    std::vector<UndoRecord> records = read_records(get_journal_path(status.st_ino));
    std::reverse(records.begin(), records.end());
    for (const auto& [header, bytes] : records) {
      check_system_call(::pwrite(file.get(), bytes.data(), bytes.size(), header.offset), operation);
      check_system_call(::ftruncate(file.get(), header.file_size), operation);
    }
    discard_records(status.st_ino);
  }
}

}  // namespace wabp
