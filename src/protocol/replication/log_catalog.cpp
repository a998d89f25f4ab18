#include "protocol/replication/log_catalog.hpp"

#include <algorithm>

#include "protocol/replication/log_contents.hpp"

namespace wabp {

bool check_stored_catalogs(LogStore& store, const LogState& state, const LogCatalog& catalog, bool was_salvaged) {
  if (std::ranges::all_of(catalog.parts, [&](const CatalogEntry& part) {
        return !store.find_entry_rows(kCatalogKey, compute_log_hash(encode_entry(part))).empty();
      })) {
    return true;
  }
  std::vector<CatalogEntry> stored_parts;
  for (const IndexRow& row : store.find_rows(kCatalogKey)) {
    if (const LogEntry entry = read_entry(store, row.sequence); std::holds_alternative<CatalogEntry>(entry)) {
      stored_parts.push_back(std::get<CatalogEntry>(entry));
    }
  }
  if (!stored_parts.empty() || (state.end.entry_count > 0 && !was_salvaged)) {
    catalog.check_log(stored_parts);
  }
  return false;
}

}  // namespace wabp
