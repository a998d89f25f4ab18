#include "operations/history/log_reader.hpp"

#include <fmt/core.h>

namespace wabp {

LogPage LogReader::read_page(const PageQuery& query) {
  try {
    if (!has_failed_) {
      LogPage page = source_.read_page(query);
      if (page.state.end.entry_count < std::exchange(entry_count_, page.state.end.entry_count)) {
        throw StoreError("the log was replaced during the query");
      }
      return page;
    }
  } catch (const std::runtime_error& error) {
    mark_failed(error.what());
  }
  return {};
}

void LogReader::mark_failed(std::string_view message) {
  if (!std::exchange(has_failed_, true)) {
    errors_->push_back(fmt::format("cannot read the log of {}: {}", get_catalog().get_master().name, message));
  }
}

}  // namespace wabp
