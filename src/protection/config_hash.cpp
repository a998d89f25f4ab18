#include "protection/config_hash.hpp"

#include "wire/authenticator.hpp"

namespace wabp {
namespace {

/// Increment it when evaluate_zone() changes its result for any input.
constexpr std::uint8_t kRuleVersion = 1;

/// Replaces `digest` with the MAC of `values` under `digest`.
template <class... Values>
void update_digest(Mac& digest, const Values&... values) {
  std::array<std::uint8_t, (sizeof(Values) + ...)> buffer{};
  Encoder encoder(buffer);
  (encoder.write(values), ...);
  digest = compute_mac(digest, encoder.get_bytes());
}

}  // namespace

ConfigHash compute_config_hash(const ZoneConfig& zone, const ZoneSettings& settings) {
  Mac digest{};
  update_digest(digest, kRuleVersion, zone.id, zone.kind, zone.area, settings,
                static_cast<std::uint32_t>(zone.terminals.size()));
  for (const auto* terminals : {&zone.terminals, &zone.breakers}) {
    for (const ZoneTerminal& terminal : *terminals) {
      update_digest(digest, terminal);
    }
  }
  return Decoder(digest).read_value<ConfigHash>();
}

}  // namespace wabp
