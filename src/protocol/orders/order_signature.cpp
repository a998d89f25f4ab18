#include "protocol/orders/order_signature.hpp"

#include <fmt/core.h>
#include <sodium.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"

namespace wabp {
namespace {

using PublicKey = std::array<std::uint8_t, crypto_sign_PUBLICKEYBYTES>;
using OrderBuffer = std::array<std::uint8_t, 256>;

struct KeyPair {
  PublicKey public_key{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret_key{};
};

KeyPair derive_key_pair(const OperatorKey& key) {
  KeyPair pair;
  crypto_sign_seed_keypair(pair.public_key.data(), pair.secret_key.data(), key.seed.data());
  return pair;
}

void check_operator_name(const std::string& name) {
  constexpr std::size_t kMaxSize = decltype(OperatorOrder::operator_name)::static_capacity;
  if (name.empty() || name.size() > kMaxSize) {
    throw InputError(fmt::format("operator name \"{}\" must have 1 to {} bytes", name, kMaxSize));
  }
}

ByteSpan encode_signed_content(const OperatorOrder& order, OrderBuffer& buffer) {
  constexpr std::string_view kContext = "wabp order 1";
  Encoder encoder(buffer);
  encoder.write_bytes(kContext.data(), kContext.size());
  encoder.write(order);
  return encoder.get_bytes();
}

}  // namespace

OperatorKey generate_operator_key(const std::string& name) {
  check_operator_name(name);
  OperatorKey key{.name = name};
  randombytes_buf(key.seed.data(), key.seed.size());
  return key;
}

OperatorConfig make_operator_config(const OperatorKey& key) {
  const PublicKey public_key = derive_key_pair(key).public_key;
  std::array<char, 2 * sizeof public_key + 1> text{};
  return {key.name, sodium_bin2hex(text.data(), text.size(), public_key.data(), public_key.size())};
}

SignedOrder sign_order(OperatorOrder order, const OperatorKey& key) {
  check_operator_name(key.name);
  order.operator_name.assign(key.name.begin(), key.name.end());
  OrderBuffer buffer;
  const ByteSpan content = encode_signed_content(order, buffer);
  SignedOrder signed_order{.order = std::move(order)};
  crypto_sign_detached(signed_order.signature.data(), nullptr, content.data(), content.size(),
                       derive_key_pair(key).secret_key.data());
  return signed_order;
}

bool verify_order(const SignedOrder& signed_order, const std::vector<OperatorConfig>& operators) {
  OrderBuffer buffer;
  const ByteSpan content = encode_signed_content(signed_order.order, buffer);
  return std::ranges::any_of(operators, [&](const OperatorConfig& candidate) {
    PublicKey key{};
    return std::ranges::equal(candidate.name, as_span(signed_order.order.operator_name)) &&
           sodium_hex2bin(key.data(), key.size(), candidate.public_key.data(), candidate.public_key.size(), nullptr,
                          nullptr, nullptr) == 0 &&
           crypto_sign_verify_detached(signed_order.signature.data(), content.data(), content.size(), key.data()) == 0;
  });
}

}  // namespace wabp
