#include "protection/rule/config_hash.hpp"

#include <set>
#include "common/wire/authenticator.hpp"

namespace wabp {
namespace {

/// Increment it when evaluate_zone() changes its result for any input.
constexpr std::uint8_t kRuleVersion = 3;

/// Replaces `digest` with the MAC of `values` under `digest`.
template <class... Values>
void update_digest(Mac& digest, const Values&... values) {
  std::array<std::uint8_t, (sizeof(Values) + ...)> buffer{};
  Encoder encoder(buffer);
  (encoder.write(values), ...);
  digest = compute_mac(digest, encoder.get_bytes());
}

ConfigHash compute_hash(const ZoneConfig& zone, const ZoneSettings& settings, std::uint8_t rule_version) {
  const bool includes_breakers = rule_version == 1 || zone.kind != ZoneKind::breaker_failure;
  Mac digest{};
  update_digest(digest, rule_version, zone.id, zone.kind, zone.area, settings,
                static_cast<std::uint32_t>(zone.terminals.size()));
  for (const auto terminals :
       {std::span(zone.terminals), std::span(zone.breakers).first(includes_breakers ? zone.breakers.size() : 0)}) {
    for (const ZoneTerminal& terminal : terminals) {
      update_digest(digest, terminal);
    }
  }
  for (const ZoneEnd& end : zone.get_ends()) {
    for (const std::vector<TerminalId>* ids : {&end.terminals, &end.breakers}) {
      // The order within an end has no meaning.
      for (const TerminalId id : std::set(ids->begin(), ids->end())) {
        update_digest(digest, id);
      }
      update_digest(digest, static_cast<std::uint32_t>(ids->size()));
    }
  }
  if (zone.dead_station) {
    update_digest(digest, zone.dead_station->substation, zone.dead_station->delay, zone.dead_station->load_milli_pu);
    // A clock number depends on its substation's phase rotation.
    std::set<TerminalId> far_terminals;
    std::ranges::transform(zone.dead_station->far_terminals, std::inserter(far_terminals, far_terminals.end()),
                           &FarTerminal::terminal);
    for (const TerminalId id : far_terminals) {
      update_digest(digest, id);
    }
  }
  return Decoder(digest).read_value<ConfigHash>();
}

}  // namespace

ConfigHash compute_config_hash(const ZoneConfig& zone, const ZoneSettings& settings) {
  return compute_hash(zone, settings, kRuleVersion);
}

std::uint64_t compute_breaker_mask(const ZoneConfig& zone, NodeId substation) {
  if (zone.kind != ZoneKind::breaker_failure) {
    return 0;
  }
  const bool has_failed_breaker = std::ranges::count(zone.terminals, substation, &ZoneTerminal::substation) > 0;
  std::uint64_t mask = 0;
  for (const ZoneTerminal& breaker : zone.breakers) {
    if (has_failed_breaker || breaker.substation == substation) {
      Mac digest{};
      update_digest(digest, zone.id, breaker.terminal);
      mask ^= Decoder(digest).read_value<std::uint64_t>();
    }
  }
  return mask;
}

bool is_logged_config_hash(const ZoneConfig& zone, const ZoneSettings& settings, ConfigHash hash) {
  for (std::uint8_t rule_version = 1; rule_version <= kRuleVersion; ++rule_version) {
    if (hash == compute_hash(zone, settings, rule_version)) {
      return true;
    }
  }
  return false;
}

}  // namespace wabp
