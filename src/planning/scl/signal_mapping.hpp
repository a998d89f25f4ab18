#pragma once

#include "common/core/config.hpp"
#include "planning/scl/signal_lookup.hpp"

namespace wabp {

/// A signal of a bus, terminal or disconnector.
struct SignalTarget {
  SignalKind kind = SignalKind::voltage;
  /// As in the substation's configuration.
  std::string name;

  bool operator==(const SignalTarget&) const = default;
};

/// Returns a text such as `current "North-East at North 220"`.
std::string format_target(const SignalTarget& target);

/// Returns each signal that `substation` can have.
std::vector<SignalTarget> list_signal_targets(const SubstationConfig& substation);

struct MappedSignal {
  SignalTarget target;
  Signal signal;
  bool is_reversed = false;
  std::size_t line = 0;
};

struct SignalMapping {
  std::string file_name;
  std::vector<MappedSignal> signals;
  /// One for each row that cannot be mapped, with its file, line and value.
  std::vector<std::string> errors;
  /// The targets of those rows.
  std::vector<SignalTarget> failed_targets;

  /// Returns nullptr if no row maps `target`.
  const MappedSignal* find_signal(const SignalTarget& target) const;
};

/// Resolves each row of the table `text`, with the columns signal, name, source, polarity and control_block. A row
/// without a source maps nothing. The result points into `model`. Throws InputError if `text` is no such table.
SignalMapping parse_signal_mapping(std::string_view text, const std::string& file_name, const SclModel& model,
                                   const SubstationConfig& substation);

}  // namespace wabp
