#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/core/time.hpp"

// The parts of an SCL file (IEC 61850-6) that wire a substation; see journal/scd-import.md.
// A logical node is identified by its object reference, such as "MU01LD0/I01ATCTR1".

namespace wabp {

/// An LNode of a piece of equipment.
struct SclBinding {
  /// Empty if the LNode is bound to no IED of the file.
  std::string logical_node;
  std::string ln_class;
  /// Of the enclosing SubEquipment. Empty for all phases.
  std::string phase;
  std::size_t line = 0;
};

/// A ConductingEquipment.
struct SclEquipment {
  /// Such as "AA1/E1/Q01/BC1".
  std::string path;
  std::string type;
  std::size_t line = 0;
  /// Of its VoltageLevel.
  std::optional<double> voltage_kv;
  std::optional<double> frequency_hz;
  bool is_grounded = false;
  std::vector<SclBinding> bindings;
};

/// An attribute of a basic type in a data set.
struct SclMember {
  std::string logical_node;
  std::string ln_class;
  /// Within the logical node, such as "Pos.stVal".
  std::string path;
  std::string basic_type;
  /// Its FCDA is a structure or an array.
  bool is_nested = false;
  std::size_t line = 0;
  /// From `sVC` and `units` of a sampled value.
  std::optional<double> scale_factor;
  bool has_offset_or_multiplier = false;

  std::string get_reference() const { return logical_node + "." + path; }
};

/// A GSE or SMV element of the Communication section.
struct SclAddress {
  std::string subnetwork;
  std::string mac_address;
  std::optional<std::uint16_t> appid;
  std::optional<std::uint16_t> vlan_id;
  std::optional<std::uint8_t> vlan_priority;
  std::optional<Duration> min_time;
  std::optional<Duration> max_time;
};

enum class SclService : std::uint8_t { sampled_values, goose };

/// A SampledValueControl or GSEControl.
struct SclControlBlock {
  SclService service = SclService::goose;
  std::string ied_name;
  std::string ld_name;
  std::string name;
  /// smvID or appID.
  std::string id;
  std::size_t line = 0;
  /// Those that its data set names, also if `error` is set.
  std::set<std::string> logical_nodes;
  /// Why it cannot be used, with file and line. The later fields are then incomplete.
  std::string error;
  std::string data_set;
  std::uint32_t conf_rev = 0;
  std::uint16_t smp_rate = 0;
  bool is_rate_per_period = true;
  SclAddress address;
  /// In the order of transmission.
  std::vector<SclMember> members;

  std::string get_reference() const { return ld_name + "/LLN0." + name; }
  std::string get_gocb_ref() const { return ld_name + "/LLN0$GO$" + name; }
};

struct SclModel {
  std::string file_name;
  std::vector<SclEquipment> equipment;
  std::vector<SclControlBlock> control_blocks;
  /// For each data object that an ExtRef names, such as "WABPPROT/PTRC1.Tr", the IEDs that have such an ExtRef.
  std::map<std::string, std::set<std::string>> subscribers;
};

}  // namespace wabp
