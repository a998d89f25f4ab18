#pragma once

#include "platform/config/config_file.hpp"

// Whether a branch leads to a source depends on distant topology. Only the supervision of one-core CTs reads
// `has_source`, and there `true` can cost a trip but never causes one. So `true` is always a safe value, and `false`
// is needed only where a CT has one core.
namespace wabp {

/// Returns whether `equipment` measures any terminal with a single CT core.
bool has_one_core_ct(const EquipmentConfig& equipment);

/// Sets `has_source` of each branch terminal in `config`, except where `existing`, the substation's present
/// configuration or nullptr, has `has_source = false` for it. A later grid change then leaves the key as it is.
void assume_branch_sources(const SubstationConfig* existing, SubstationConfig& config);

}  // namespace wabp
