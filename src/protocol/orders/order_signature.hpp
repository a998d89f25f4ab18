#pragma once

#include <vector>

#include "common/core/operator_order.hpp"

namespace wabp {

struct OperatorKey {
  std::string name;
  /// The secret from which the Ed25519 key pair derives.
  std::array<std::uint8_t, 32> seed{};
};

/// Throws InputError if `name` is empty or too long.
OperatorKey generate_operator_key(const std::string& name);
OperatorConfig make_operator_config(const OperatorKey& key);

/// Sets `order.operator_name` and signs. Throws InputError if the name is empty or too long.
SignedOrder sign_order(OperatorOrder order, const OperatorKey& key);

/// Returns whether one of `operators` has the order's operator name and signed it. Does not allocate.
bool verify_order(const SignedOrder& signed_order, const std::vector<OperatorConfig>& operators);

}  // namespace wabp
