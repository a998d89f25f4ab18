#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace wabp {

/// Returns the same string for UTF-8 names that differ only in letter case, Unicode form or spacing.
std::string fold_name(std::string_view name);

/// Returns the distinct folded `names` that are not empty, in ascending order.
std::vector<std::string> fold_names(std::vector<std::string> names);

}  // namespace wabp
