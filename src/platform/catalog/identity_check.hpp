#pragma once

#include "platform/catalog/catalog.hpp"

// Each function returns why an id in a log may not mean the same plant as in the node's configuration, or nullopt.

namespace wabp {

/// Under one plan_id, names may change and elements may come and go, but an id stays at its substation. Under another
/// plan_id, every zone of `stored` must be in `current` with the same id, name, area and terminals.
std::optional<std::string> find_identity_conflict(const Catalog& stored, const Catalog& current);

/// For a log that has entries and no catalog. Releases up to 0.4.0 wrote such logs, under plans without a plan_id.
std::optional<std::string> find_uncataloged_log_conflict(const std::optional<std::string>& plan_id);

}  // namespace wabp
