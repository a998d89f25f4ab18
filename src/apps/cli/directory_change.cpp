#include "apps/cli/directory_change.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {

DirectoryChange::DirectoryChange(const std::filesystem::path& directory, std::string command)
    : transaction_(directory), command_(std::move(command)) {
  const std::optional<DirectoryTransaction::Description> interrupted = transaction_.resume();
  if (!interrupted) {
    return;
  }
  is_resumed_ = true;
  finish(fmt::format("Completed the interrupted `{}`:\n{}", interrupted->command, interrupted->output));
  if (interrupted->command != command_) {
    throw InputError(fmt::format("`{}` was not run. Roll out the completed change first, then repeat it", command_));
  }
}

void DirectoryChange::commit(const std::string& output) {
  transaction_.commit({command_, output});
  finish(output);
}

void DirectoryChange::finish(const std::string& output) const {
  fmt::print("{}", output);
  flush_standard_output();
  transaction_.finish();
}

}  // namespace wabp
