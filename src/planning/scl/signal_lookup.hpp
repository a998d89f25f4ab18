#pragma once

#include <array>
#include <boost/describe/enum.hpp>

#include "planning/scl/scl_model.hpp"

namespace wabp {

/// What a row of a mapping connects. The names are those of its column `signal`.
enum class SignalKind : std::uint8_t { voltage, current, second_core, breaker, disconnector, trip_input, trip_output };
BOOST_DESCRIBE_ENUM(SignalKind, voltage, current, second_core, breaker, disconnector, trip_input, trip_output)

constexpr bool is_sampled(SignalKind kind) { return kind <= SignalKind::second_core; }

/// Where a signal is transmitted. The pointers point into the model.
struct Signal {
  const SclControlBlock* block = nullptr;
  /// In the members of `block`. Phases B and C of a sampled signal follow at distances of 2 and 4.
  std::size_t member_index = 0;
  /// Null if the Substation section does not bind the signal.
  const SclEquipment* equipment = nullptr;

  const SclMember& get_member(std::size_t phase = 0) const { return block->members[member_index + 2 * phase]; }
};

/// Resolves the sources of a mapping to members of data sets. The model must outlive it.
class SignalLookup {
 public:
  explicit SignalLookup(const SclModel& model);

  /// `source` is the path of a piece of equipment; or the logical nodes of phases A, B and C, or of a switch; or, for a
  /// trip, a PTRC or the reference of a boolean. `control_block` is empty, or the name, reference or id of the one to
  /// use. Throws InputError unless exactly one signal matches.
  Signal find_signal(SignalKind kind, const std::string& source, const std::string& control_block) const;

 private:
  using NodeSet = std::set<std::string>;

  const SclEquipment* find_equipment(SignalKind kind, const std::string& path) const;
  /// Returns the equipment that binds `logical_nodes`, and throws if it does so with other phases.
  const SclEquipment* find_owner(SignalKind kind, const std::vector<std::string>& logical_nodes) const;
  void check_type(SignalKind kind, const SclEquipment& equipment) const;
  std::array<NodeSet, 3> list_phase_nodes(SignalKind kind, const SclEquipment& equipment) const;
  std::string find_position_node(SignalKind kind, const SclEquipment& equipment) const;
  std::vector<const SclControlBlock*> list_blocks(const NodeSet& logical_nodes, SclService service) const;
  Signal find_phases(SignalKind kind, const std::array<NodeSet, 3>& phases, const std::string& control_block) const;
  Signal find_status(const std::string& reference, const std::string& basic_type,
                     const std::string& control_block) const;
  void check_sample_encoding(const Signal& signal) const;

  const SclModel& model_;
  std::multimap<std::string, const SclEquipment*> equipment_by_path_;
  std::multimap<std::string, std::pair<const SclEquipment*, const SclBinding*>> bindings_by_node_;
  std::multimap<std::string, const SclControlBlock*> blocks_by_node_;
};

/// Returns whether `member` is the instantaneous value of a TVTR for a voltage, or of a TCTR for another `kind`.
bool is_sample(SignalKind kind, const SclMember& member);

/// Returns the index of the quality of `signal` among the members of its control block.
std::optional<std::size_t> find_quality_index(const Signal& signal, std::size_t phase = 0);

}  // namespace wabp
