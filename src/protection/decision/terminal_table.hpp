#pragma once

#include <optional>
#include <vector>

#include "common/core/config.hpp"

namespace wabp {

/// Gives each added terminal a dense index, in the order of addition.
class TerminalTable {
 public:
  TerminalTable() = default;
  /// Adds the terminals of `zones`.
  explicit TerminalTable(const std::vector<ZoneConfig>& zones) {
    for (const ZoneConfig& zone : zones) {
      for (const ZoneTerminal& member : zone.terminals) {
        add_terminal(member);
      }
    }
  }

  /// Ignores a terminal that has an index already.
  void add_terminal(const ZoneTerminal& member) {
    const std::size_t id = to_underlying(member.terminal);
    indexes_.resize(std::max(indexes_.size(), id + 1), kNoIndex);
    if (indexes_[id] == kNoIndex) {
      indexes_[id] = substations_.size();
      substations_.push_back(member.substation);
    }
  }

  std::size_t size() const { return substations_.size(); }

  /// With a `source`, also returns nullopt for a terminal of another substation.
  std::optional<std::uint32_t> find_index(TerminalId terminal, std::optional<NodeId> source = {}) const {
    const std::size_t id = to_underlying(terminal);
    const std::uint32_t index = id < indexes_.size() ? indexes_[id] : kNoIndex;
    return index != kNoIndex && (!source || *source == substations_[index]) ? std::optional(index) : std::nullopt;
  }

  NodeId get_substation(std::uint32_t index) const { return substations_[index]; }

 private:
  static constexpr std::uint32_t kNoIndex = UINT32_MAX;

  /// By TerminalId.
  std::vector<std::uint32_t> indexes_;
  std::vector<NodeId> substations_;
};

}  // namespace wabp
