#include "planning/scl/signal_lookup.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/range/iterator_range.hpp>
#include <functional>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

constexpr std::array<std::string_view, 3> kPhaseNames{"A", "B", "C"};

struct SignalClass {
  std::string_view equipment_type;
  std::string_view ln_class;
};

SignalClass get_signal_class(SignalKind kind) {
  switch (kind) {
    case SignalKind::voltage:
      return {"VTR", "TVTR"};
    case SignalKind::breaker:
      return {"CBR", "XCBR"};
    case SignalKind::disconnector:
      return {"DIS", "XSWI"};
    default:
      return {"CTR", "TCTR"};
  }
}

bool matches_block(const SclControlBlock& block, const std::string& text) {
  return text.empty() || text == block.name || text == block.id || text == block.get_reference() ||
         text == block.get_gocb_ref();
}

/// Returns the one member of `blocks` at which `is_match` holds. `description` names it in errors.
Signal select_signal(std::vector<const SclControlBlock*> blocks, const std::string& control_block,
                     const std::string& description, const std::function<bool(const Signal&)>& is_match) {
  std::erase_if(blocks, [&](const SclControlBlock* block) { return !matches_block(*block, control_block); });
  std::vector<Signal> signals;
  std::vector<std::string> locations;
  const SclControlBlock* unusable_block = nullptr;
  for (const SclControlBlock* block : blocks) {
    if (!block->error.empty()) {
      unusable_block = unusable_block == nullptr ? block : unusable_block;
      continue;
    }
    for (Signal signal{block}; signal.member_index < block->members.size(); ++signal.member_index) {
      if (is_match(signal)) {
        signals.push_back(signal);
        locations.push_back(fmt::format("{} ({})", block->get_reference(), signal.get_member().logical_node));
      }
    }
  }
  if (signals.size() == 1) {
    return signals[0];
  }
  if (signals.size() > 1) {
    throw InputError(fmt::format("{} signals match, in {}; select one by its control_block or its logical nodes",
                                 signals.size(), fmt::join(locations, " and ")));
  }
  if (unusable_block != nullptr) {
    throw InputError(fmt::format("{} is unusable: {}", unusable_block->get_reference(), unusable_block->error));
  }
  const std::string qualifier = control_block.empty() ? "" : fmt::format(R"( named "{}")", control_block);
  throw InputError(fmt::format("no control block{} publishes {}", qualifier, description));
}

}  // namespace

bool is_sample(SignalKind kind, const SclMember& member) {
  // The first edition calls the data objects Vol and Amp.
  const std::string object = kind == SignalKind::voltage ? "Vol" : "Amp";
  return member.ln_class == get_signal_class(kind).ln_class &&
         (member.path == object + "Sv.instMag.i" || member.path == object + ".instMag.i");
}

std::optional<std::size_t> find_quality_index(const Signal& signal, std::size_t phase) {
  const SclMember& value = signal.get_member(phase);
  const std::size_t object_size =
      value.path.ends_with(".instMag.i") ? value.path.rfind(".instMag.i") : value.path.rfind('.');
  const std::string path = value.path.substr(0, object_size) + ".q";
  const std::vector<SclMember>& members = signal.block->members;
  const auto quality = std::ranges::find_if(members, [&](const SclMember& member) {
    return member.logical_node == value.logical_node && member.path == path && member.basic_type == "Quality";
  });
  return quality == members.end() ? std::nullopt : std::optional<std::size_t>(quality - members.begin());
}

SignalLookup::SignalLookup(const SclModel& model) : model_(model) {
  for (const SclEquipment& equipment : model.equipment) {
    equipment_by_path_.emplace(equipment.path, &equipment);
    for (const SclBinding& binding : equipment.bindings) {
      bindings_by_node_.emplace(binding.logical_node, std::pair(&equipment, &binding));
    }
  }
  for (const SclControlBlock& block : model.control_blocks) {
    for (const std::string& logical_node : block.logical_nodes) {
      blocks_by_node_.emplace(logical_node, &block);
    }
  }
}

Signal SignalLookup::find_signal(SignalKind kind, const std::string& source, const std::string& control_block) const {
  if (kind == SignalKind::trip_input || kind == SignalKind::trip_output) {
    return find_status(source.find('.') == std::string::npos ? source + ".Tr.general" : source, "BOOLEAN",
                       control_block);
  }
  std::array<NodeSet, 3> phases;
  std::vector<std::string> logical_nodes;
  const SclEquipment* equipment = find_equipment(kind, source);
  if (equipment == nullptr) {
    boost::split(logical_nodes, source, boost::is_any_of(" \n"), boost::token_compress_on);
    const auto is_logical_node = [](const std::string& text) { return std::ranges::count(text, '/') == 1; };
    if (logical_nodes.size() != (is_sampled(kind) ? 3 : 1) || !std::ranges::all_of(logical_nodes, is_logical_node)) {
      throw InputError(fmt::format("{} has no such ConductingEquipment; expected its path, or {}", model_.file_name,
                                   is_sampled(kind) ? "the logical nodes of phases A, B and C" : "a logical node"));
    }
    // A wrong order of the phases gets this more specific error first.
    find_owner(kind, logical_nodes);
    std::ranges::transform(logical_nodes, phases.begin(), [](const std::string& node) { return NodeSet{node}; });
  } else if (is_sampled(kind)) {
    phases = list_phase_nodes(kind, *equipment);
    if (phases[0].size() > 1 && control_block.empty()) {
      throw_line_error(model_.file_name, equipment->line,
                       fmt::format("{} has several cores, with {} in phase A; select one by its control_block or its "
                                   "logical nodes",
                                   equipment->path, fmt::join(phases[0], " and ")));
    }
  } else {
    logical_nodes = {find_position_node(kind, *equipment)};
  }
  Signal signal = is_sampled(kind) ? find_phases(kind, phases, control_block)
                                   : find_status(logical_nodes[0] + ".Pos.stVal", "Dbpos", control_block);
  const std::string_view ln_class = get_signal_class(kind).ln_class;
  if (const SclMember& member = signal.get_member(); member.ln_class != ln_class && member.ln_class != "CSWI") {
    throw_line_error(
        model_.file_name, member.line,
        fmt::format("{} has the class {}; expected {} or CSWI", member.logical_node, member.ln_class, ln_class));
  }
  logical_nodes.resize(is_sampled(kind) ? 3 : 1);
  for (std::size_t phase = 0; phase < logical_nodes.size(); ++phase) {
    logical_nodes[phase] = signal.get_member(phase).logical_node;
  }
  signal.equipment = find_owner(kind, logical_nodes);
  return signal;
}

const SclEquipment* SignalLookup::find_equipment(SignalKind kind, const std::string& path) const {
  const auto [first, last] = equipment_by_path_.equal_range(path);
  if (first == last) {
    return nullptr;
  }
  if (std::next(first) != last) {
    throw_line_error(model_.file_name, std::next(first)->second->line,
                     fmt::format("{} is also defined in line {}", path, first->second->line));
  }
  check_type(kind, *first->second);
  return first->second;
}

const SclEquipment* SignalLookup::find_owner(SignalKind kind, const std::vector<std::string>& logical_nodes) const {
  const SclEquipment* owner = nullptr;
  for (std::size_t index = 0; index < logical_nodes.size(); ++index) {
    for (const auto& entry : boost::make_iterator_range(bindings_by_node_.equal_range(logical_nodes[index]))) {
      const auto [equipment, binding] = entry.second;
      if (!binding->phase.empty() && (!is_sampled(kind) || binding->phase != kPhaseNames[index])) {
        throw_line_error(model_.file_name, binding->line,
                         fmt::format("{} is phase {} of {}; expected {}", entry.first, binding->phase, equipment->path,
                                     is_sampled(kind) ? kPhaseNames[index] : "all poles"));
      }
      if (owner != nullptr && owner != equipment) {
        throw_line_error(model_.file_name, binding->line,
                         fmt::format("{} belongs to {}; expected {} alone", entry.first, equipment->path, owner->path));
      }
      check_type(kind, *equipment);
      owner = equipment;
    }
  }
  return owner;
}

void SignalLookup::check_type(SignalKind kind, const SclEquipment& equipment) const {
  const std::string_view expected_type = get_signal_class(kind).equipment_type;
  if (equipment.type != expected_type) {
    throw_line_error(model_.file_name, equipment.line,
                     fmt::format(R"({} has type="{}"; expected {})", equipment.path, equipment.type, expected_type));
  }
  if (kind == SignalKind::disconnector && equipment.is_grounded) {
    throw_line_error(model_.file_name, equipment.line, equipment.path + " is an earthing switch");
  }
}

std::array<SignalLookup::NodeSet, 3> SignalLookup::list_phase_nodes(SignalKind kind,
                                                                    const SclEquipment& equipment) const {
  const std::string_view ln_class = get_signal_class(kind).ln_class;
  std::array<NodeSet, 3> phases;
  for (std::size_t index = 0; index < phases.size(); ++index) {
    for (const SclBinding& binding : equipment.bindings) {
      if (binding.ln_class == ln_class && binding.phase == kPhaseNames[index] && !binding.logical_node.empty()) {
        phases[index].insert(binding.logical_node);
      }
    }
    if (phases[index].empty()) {
      throw_line_error(model_.file_name, equipment.line,
                       fmt::format(R"({} has no SubEquipment with phase="{}" whose LNode is a {} of an IED)",
                                   equipment.path, kPhaseNames[index], ln_class));
    }
  }
  return phases;
}

std::string SignalLookup::find_position_node(SignalKind kind, const SclEquipment& equipment) const {
  const std::string_view switch_class = get_signal_class(kind).ln_class;
  std::vector<std::string> published_nodes;
  for (const std::string_view ln_class : {switch_class, std::string_view("CSWI")}) {
    // Several logical nodes of one class may be the poles, and one open pole is not an open switch.
    const auto is_candidate = [&](const SclBinding& binding) {
      return binding.ln_class == ln_class && binding.phase.empty();
    };
    const auto binding = std::ranges::find_if(equipment.bindings, is_candidate);
    if (std::ranges::count_if(equipment.bindings, is_candidate) == 1 && !binding->logical_node.empty() &&
        !list_blocks({binding->logical_node}, SclService::goose).empty()) {
      published_nodes.push_back(binding->logical_node);
    }
  }
  const auto has_usable_position = [this](const std::string& logical_node) {
    return std::ranges::any_of(list_blocks({logical_node}, SclService::goose), [&](const SclControlBlock* block) {
      return block->error.empty() &&
             std::ranges::count(block->members, logical_node + ".Pos.stVal", &SclMember::get_reference) > 0;
    });
  };
  if (const auto usable_node = std::ranges::find_if(published_nodes, has_usable_position);
      usable_node != published_nodes.end()) {
    return *usable_node;
  }
  if (!published_nodes.empty()) {
    // The caller's error then says what this node lacks.
    return published_nodes.front();
  }
  throw_line_error(model_.file_name, equipment.line,
                   fmt::format("{} has no LNode that is its only {} or CSWI for all poles, and is published by GOOSE",
                               equipment.path, switch_class));
}

std::vector<const SclControlBlock*> SignalLookup::list_blocks(const NodeSet& logical_nodes, SclService service) const {
  std::set<const SclControlBlock*> blocks;
  for (const std::string& logical_node : logical_nodes) {
    for (const auto& entry : boost::make_iterator_range(blocks_by_node_.equal_range(logical_node))) {
      if (entry.second->service == service) {
        blocks.insert(entry.second);
      }
    }
  }
  return {blocks.begin(), blocks.end()};
}

Signal SignalLookup::find_phases(SignalKind kind, const std::array<NodeSet, 3>& phases,
                                 const std::string& control_block) const {
  const std::string description =
      fmt::format("the {} of {}, {} and {} consecutively, each as instMag.i with its q",
                  kind == SignalKind::voltage ? "voltages" : "currents", fmt::join(phases[0], " or "),
                  fmt::join(phases[1], " or "), fmt::join(phases[2], " or "));
  const Signal signal = select_signal(
      list_blocks(phases[0], SclService::sampled_values), control_block, description, [&](const Signal& candidate) {
        return std::ranges::all_of(std::array{0U, 1U, 2U}, [&](std::size_t phase) {
          const std::size_t index = candidate.member_index + 2 * phase;
          return index < candidate.block->members.size() && is_sample(kind, candidate.get_member(phase)) &&
                 phases[phase].contains(candidate.get_member(phase).logical_node) &&
                 find_quality_index(candidate, phase) == index + 1;
        });
      });
  check_sample_encoding(signal);
  return signal;
}

Signal SignalLookup::find_status(const std::string& reference, const std::string& basic_type,
                                 const std::string& control_block) const {
  const std::vector<const SclControlBlock*> blocks =
      list_blocks({reference.substr(0, reference.find('.'))}, SclService::goose);
  const Signal signal = select_signal(blocks, control_block, reference + " by GOOSE", [&](const Signal& candidate) {
    return candidate.get_member().get_reference() == reference;
  });
  if (const SclMember& member = signal.get_member(); member.basic_type != basic_type) {
    throw_line_error(model_.file_name, member.line,
                     fmt::format(R"({} has bType="{}"; expected {})", reference, member.basic_type, basic_type));
  }
  return signal;
}

/// A substation reads a stream as pairs of a 32-bit integer and a quality, with one factor for the three phases.
void SignalLookup::check_sample_encoding(const Signal& signal) const {
  for (std::size_t index = 0; index < signal.member_index + 6; ++index) {
    const SclMember& member = signal.block->members[index];
    const std::string_view expected_type = index % 2 == 0 ? "INT32" : "Quality";
    if (member.basic_type != expected_type) {
      throw_line_error(model_.file_name, member.line,
                       fmt::format(R"({} has bType="{}"; expected {}, so that {} has pairs of a value and a quality)",
                                   member.get_reference(), member.basic_type, expected_type, signal.block->data_set));
    }
  }
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    const SclMember& member = signal.get_member(phase);
    if (member.has_offset_or_multiplier) {
      throw_line_error(model_.file_name, member.line,
                       member.get_reference() + " has an sVC.offset or a units.multiplier, which is not supported");
    }
    if (member.scale_factor != signal.get_member().scale_factor || member.scale_factor.value_or(1) <= 0) {
      throw_line_error(
          model_.file_name, member.line,
          fmt::format("{} has the scaleFactor {}; expected the same positive one in all phases", member.get_reference(),
                      member.scale_factor ? fmt::to_string(*member.scale_factor) : "unset"));
    }
  }
}

}  // namespace wabp
