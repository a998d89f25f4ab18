#include "common/wire/key_ring_digest.hpp"

#include <sodium.h>
#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace wabp {

std::uint32_t compute_key_ring_digest(KeyRing keys) {
  std::ranges::sort(keys, {}, &PeerKey::peer);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, hash.size());
  for (const PeerKey& entry : keys) {
    for (const Key& key : {entry.key, entry.alternate_key.value_or(Key{})}) {
      crypto_generichash_update(&state, key.data(), key.size());
    }
  }
  crypto_generichash_final(&state, hash.data(), hash.size());
  return boost::endian::load_little_u32(hash.data()) | 1U;
}

}  // namespace wabp
