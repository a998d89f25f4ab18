#pragma once

#include <functional>

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// The log was written under another plan, in which the same ids may mean other plant. It must not be used.
class ForeignLogError : public StoreError {
 public:
  using StoreError::StoreError;
};

/// The catalog of a running node, which its log stores before any entry that refers to it.
struct LogCatalog {
  /// Empty if the node logs no catalog.
  std::vector<CatalogEntry> parts;
  /// Receives the catalog entries of a log that has entries but lacks `parts`. Throws ForeignLogError.
  std::function<void(const std::vector<CatalogEntry>&)> check_log;
};

/// Returns whether the log in `store` has all parts of `catalog`. If not, calls LogCatalog::check_log. A log that
/// `was_salvaged` may have lost its catalog entries, so their absence is not checked.
bool check_stored_catalogs(LogStore& store, const LogState& state, const LogCatalog& catalog, bool was_salvaged);

}  // namespace wabp
