#include "protocol/replication/log_record.hpp"

#include "common/wire/authenticator.hpp"

namespace wabp {

std::uint64_t compute_log_hash(ByteSpan bytes) {
  const Mac mac = compute_mac(Key{}, bytes);
  return Decoder(mac).read_value<std::uint64_t>();
}

ByteVector encode_entry(const LogEntry& entry) { return encode_values(entry); }

bool decode_entry(ByteSpan bytes, LogEntry& entry) {
  Decoder decoder(bytes);
  decoder.read(entry);
  return decoder.is_valid() && decoder.is_at_end();
}

const Window* get_window(const LogEntry& entry) {
  return std::visit(
      [](const auto& alternative) -> const Window* {
        if constexpr (requires { alternative.window; }) {
          return &alternative.window;
        } else if constexpr (requires { alternative.decision; }) {
          return &alternative.decision.window;
        } else if constexpr (requires { alternative.refusal; }) {
          return &alternative.refusal.window;
        } else {
          return nullptr;
        }
      },
      entry);
}

const Decision* get_decision(const LogEntry& entry) {
  if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
    return &decision->decision;
  }
  const auto* command = std::get_if<CommandEntry>(&entry);
  return command != nullptr && is_accepted(command->verdict) ? &command->decision : nullptr;
}

IndexKey get_index_key(const LogEntry& entry) {
  if (is_replayed(entry)) {
    return kReplayKey;
  }
  if (std::holds_alternative<CatalogEntry>(entry) || std::holds_alternative<CatalogUseEntry>(entry)) {
    return kCatalogKey;
  }
  if (const auto* rejection = std::get_if<RejectedOrderEntry>(&entry)) {
    return {Tick{rejection->time.time_since_epoch() / 1s * 1ms}};
  }
  if (const auto* coverage = std::get_if<CoverageEntry>(&entry)) {
    ByteVector series;
    append_encoded(series, coverage->reporter, coverage->area, coverage->substations);
    return {kLastCoverageTick - static_cast<std::int64_t>(compute_log_hash(series) >> 4U) * 1ms,
            static_cast<ZoneId>(coverage->until.time_since_epoch() / 1s)};
  }
  if (const Window* window = get_window(entry)) {
    return {window->start, window->zone};
  }
  return std::visit(
      [](const auto& alternative) {
        if constexpr (requires { alternative.time; }) {
          return IndexKey{to_tick(alternative.time)};
        } else if constexpr (requires { alternative.order_issued_at; }) {
          return IndexKey{to_tick(alternative.order_issued_at)};
        } else {
          return IndexKey{};
        }
      },
      entry);
}

bool is_replicated(const LogEntry& entry) {
  return std::visit(
      []<class Entry>(const Entry&) {
        return !requires { Entry::kIsLocal; };
      },
      entry);
}

bool is_replayed(const LogEntry& entry) {
  return std::visit(
      []<class Entry>(const Entry&) {
        return requires { Entry::kIsReplayed; };
      },
      entry);
}

}  // namespace wabp
