#pragma once

#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// One command's change to a plan's directory. The same command completes it after an interruption, and prints its
/// output then.
class DirectoryChange {
 public:
  /// Locks `directory` and completes an interrupted change. Throws InputError after completing that of another
  /// `command`, because it needs its own rollout.
  DirectoryChange(const std::filesystem::path& directory, std::string command);

  /// Returns whether the constructor has completed an interrupted change.
  bool is_resumed() const { return is_resumed_; }
  DirectoryTransaction& get_transaction() { return transaction_; }
  /// Commits the transaction and prints `output`.
  void commit(const std::string& output);

 private:
  void finish(const std::string& output) const;

  DirectoryTransaction transaction_;
  std::string command_;
  bool is_resumed_ = false;
};

}  // namespace wabp
