#include "platform/files/directory_transaction.hpp"

#include <fmt/core.h>
#include <sys/file.h>
#include <boost/crc.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kJournalFileName = "unfinished-change.json";

/// The paths are relative to the transaction's directory. An empty `target` removes `source`.
struct JournalRename {
  std::string source;
  std::string target;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JournalRename, source, target)

struct Journal {
  std::string command;
  std::string output;
  /// The steps that remain.
  std::vector<std::vector<JournalRename>> steps;
  /// Of the targets' old content.
  std::map<std::string, std::uint32_t> checksums;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Journal, command, output, steps, checksums)

std::uint32_t compute_file_checksum(const fs::path& path) {
  const std::string text = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return checksum.checksum();
}

void write_journal(const fs::path& directory, const Journal& journal) {
  write_file_atomically(directory / kJournalFileName,
                        nlohmann::json(journal).dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

/// A missing source has been renamed already.
void apply_step(const fs::path& directory, const std::vector<JournalRename>& step) {
  std::map<fs::path, fs::path> paths_by_parent;
  for (const JournalRename& rename : step) {
    const fs::path source = directory / rename.source;
    const fs::path target = directory / rename.target;
    paths_by_parent[source.parent_path()] = source;
    if (rename.target.empty()) {
      fs::remove(source);
      continue;
    }
    if (fs::exists(source)) {
      if (fs::create_directories(target.parent_path())) {
        sync_parent_directory(target.parent_path());
      }
      fs::rename(source, target);
    }
    paths_by_parent[target.parent_path()] = target;
  }
  for (const auto& [parent, path] : paths_by_parent) {
    sync_parent_directory(path);
  }
}

void apply_journal(const fs::path& directory, Journal journal) {
  while (!journal.steps.empty()) {
    apply_step(directory, journal.steps.front());
    // The next step may reuse a source of this one, which must not be repeated after that.
    journal.steps.erase(journal.steps.begin());
    write_journal(directory, journal);
  }
}

void check_no_edits(const fs::path& directory, const Journal& journal) {
  for (const auto& step : journal.steps) {
    for (const auto& [source, target] : step) {
      if (journal.checksums.contains(target) && fs::exists(directory / source) && fs::exists(directory / target) &&
          compute_file_checksum(directory / target) != journal.checksums.at(target)) {
        throw InputError(fmt::format(
            "{} was edited after `{}` was interrupted. Move it away, repeat that command, and make the edit again",
            (directory / target).string(), journal.command));
      }
    }
  }
}

std::optional<Journal> read_journal(const fs::path& directory) {
  const fs::path path = directory / kJournalFileName;
  if (!fs::exists(path)) {
    return std::nullopt;
  }
  try {
    return nlohmann::json::parse(std::ifstream(path)).get<Journal>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace

DirectoryTransaction::DirectoryTransaction(fs::path directory)
    : directory_(std::move(directory)),
      has_created_directory_(fs::create_directories(directory_)),
      lock_(::opendir(directory_.c_str()), ::closedir) {
  if (!lock_) {
    throw std::system_error(errno, std::generic_category(), directory_.string());
  }
  if (::flock(::dirfd(lock_.get()), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format(
        "{}: {}", directory_.string(),
        errno == EWOULDBLOCK ? "another `wabp plan` or `wabp rotate-keys` is changing it" : std::strerror(errno)));
  }
}

DirectoryTransaction::~DirectoryTransaction() {
  std::error_code error;
  if (!fs::exists(directory_ / kJournalFileName, error) && !error) {
    for (const fs::path& path : staged_paths_) {
      fs::remove_all(path, error);
    }
  }
  if (has_created_directory_) {
    fs::remove(directory_, error);  // Only if it is empty.
  }
}

void DirectoryTransaction::check_finished(const fs::path& directory) {
  if (const std::optional<Journal> journal = read_journal(directory)) {
    throw InputError(fmt::format("{}: `{}` has not finished. If it was interrupted, repeat it", directory.string(),
                                 journal->command));
  }
}

std::optional<DirectoryTransaction::Description> DirectoryTransaction::resume() {
  const std::optional<Journal> journal = read_journal(directory_);
  if (!journal) {
    return std::nullopt;
  }
  check_no_edits(directory_, *journal);
  apply_journal(directory_, *journal);
  return Description{journal->command, journal->output};
}

fs::path DirectoryTransaction::stage_path(const fs::path& target) {
  fs::path staged_path = target.parent_path() / ("." + target.filename().string() + ".staged");
  fs::remove_all(staged_path);
  const std::scoped_lock lock(mutex_);
  if (fs::is_regular_file(target)) {
    checksums_[target] = compute_file_checksum(target);
  }
  steps_.back()[staged_path] = target;
  staged_paths_.push_back(staged_path);
  return staged_path;
}

void DirectoryTransaction::add_step(RenameStep step) { steps_.push_back(std::move(step)); }

void DirectoryTransaction::commit(const Description& description) {
  Journal journal{description.command, description.output};
  for (const RenameStep& step : steps_) {
    std::vector<JournalRename> renames;
    for (const auto& [source, target] : step) {
      renames.push_back(
          {source.lexically_relative(directory_), target.empty() ? target : target.lexically_relative(directory_)});
    }
    if (!renames.empty()) {
      journal.steps.push_back(std::move(renames));
    }
  }
  for (const auto& [target, checksum] : checksums_) {
    journal.checksums[target.lexically_relative(directory_)] = checksum;
  }
  write_journal(directory_, journal);
  apply_journal(directory_, std::move(journal));
  staged_paths_.clear();
}

void DirectoryTransaction::finish() const {
  fs::remove(directory_ / kJournalFileName);
  // A failure must not be reported: the change is complete, and a repeated command would make it a second time.
  ::fsync(::dirfd(lock_.get()));
}

}  // namespace wabp
