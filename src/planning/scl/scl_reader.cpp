#include "planning/scl/scl_reader.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <limits>

#include "common/core/errors.hpp"
#include "planning/scl/data_set_expander.hpp"

namespace wabp {
namespace {

/// `instance_attribute` is "inst" for an LN, and "lnInst" for a reference to one.
std::string get_ln_name(pugi::xml_node element, const char* instance_attribute) {
  return get_attribute(element, "prefix") + get_attribute(element, "lnClass") +
         get_attribute(element, instance_attribute);
}

bool has_tag(pugi::xml_node element, std::initializer_list<std::string_view> tags) {
  return std::ranges::count(tags, std::string_view(element.name())) > 0;
}

class SclReader {
 public:
  SclReader(std::string text, const std::string& file_name)
      : document_(std::move(text), file_name),
        expander_(document_),
        logical_nodes_(document_),
        model_{.file_name = file_name} {}

  SclModel read_model() {
    index_devices();
    index_addresses();
    for (const auto& [key, device] : devices_) {
      read_device(key.first, device);
    }
    std::ranges::stable_sort(model_.control_blocks, {}, &SclControlBlock::line);
    reject_duplicate_ids();
    read_container(document_.get_root(), {}, 0);
    return std::move(model_);
  }

 private:
  struct Device {
    std::string ld_name;
    pugi::xml_node element;
  };

  void index_devices() {
    std::set<std::string> ld_names;
    for (const pugi::xpath_node match : document_.get_root().select_nodes("IED/AccessPoint/Server/LDevice")) {
      const pugi::xml_node device = match.node();
      const std::string ied_name = get_attribute(device.parent().parent().parent(), "name");
      const std::string instance = get_attribute(device, "inst");
      const std::string given_name = get_attribute(device, "ldName");
      const std::string ld_name = given_name.empty() ? ied_name + instance : given_name;
      if (!ld_names.insert(ld_name).second) {
        document_.throw_error(device, fmt::format(R"("{}" is the name of an earlier logical device too)", ld_name));
      }
      if (!devices_.try_emplace({ied_name, instance}, Device{ld_name, device}).second) {
        document_.throw_attribute_error(device, "inst", fmt::format(R"(IED "{}" has it twice)", ied_name));
      }
      for (const pugi::xml_node node : device.children()) {
        if (has_tag(node, {"LN", "LN0"})) {
          logical_nodes_.add_element(ld_name + "/" + get_ln_name(node, "inst"), node);
        }
      }
    }
  }

  void index_addresses() {
    for (const pugi::xpath_node match : document_.get_root().select_nodes("Communication/SubNetwork/ConnectedAP/*")) {
      const pugi::xml_node element = match.node();
      const Device* device = find_device(get_attribute(element.parent(), "iedName"), element);
      if (device != nullptr && has_tag(element, {"GSE", "SMV"})) {
        // A control block on redundant networks has an address on each.
        addresses_.try_emplace(device->ld_name + "/LLN0." + get_attribute(element, "cbName"), element);
      }
    }
  }

  /// Returns the logical device that the attribute ldInst of `element` names, or nullptr.
  const Device* find_device(const std::string& ied_name, pugi::xml_node element) const {
    const auto device = devices_.find({ied_name, get_attribute(element, "ldInst")});
    return device == devices_.end() ? nullptr : &device->second;
  }

  /// Returns the reference that an LNode, FCDA or ExtRef names, or "" if the IED has no such logical device.
  std::string get_logical_node(const std::string& ied_name, pugi::xml_node element) const {
    const Device* device = find_device(ied_name, element);
    return device == nullptr ? "" : device->ld_name + "/" + get_ln_name(element, "lnInst");
  }

  void read_device(const std::string& ied_name, const Device& device) {
    for (const pugi::xml_node control : device.element.child("LN0").children()) {
      if (!has_tag(control, {"GSEControl", "SampledValueControl"})) {
        continue;
      }
      const bool is_goose = has_tag(control, {"GSEControl"});
      SclControlBlock& block = model_.control_blocks.emplace_back(
          SclControlBlock{.service = is_goose ? SclService::goose : SclService::sampled_values,
                          .ied_name = ied_name,
                          .ld_name = device.ld_name,
                          .name = get_attribute(control, "name"),
                          .id = get_attribute(control, is_goose ? "appID" : "smvID"),
                          .line = document_.get_line(control)});
      try {
        read_data_set(control, block);
        read_address(control, block);
        read_settings(control, block);
      } catch (const InputError& error) {
        block.error = error.what();
      }
    }
    for (const pugi::xml_node node : device.element.children()) {
      for (const pugi::xml_node input : node.child("Inputs").children("ExtRef")) {
        if (const std::string source = get_logical_node(get_attribute(input, "iedName"), input); !source.empty()) {
          model_.subscribers[source + "." + get_attribute(input, "doName")].insert(ied_name);
        }
      }
    }
  }

  void read_data_set(pugi::xml_node control, SclControlBlock& block) {
    block.data_set = get_attribute(control, "datSet");
    const pugi::xml_node data_set = control.parent().find_child_by_attribute("DataSet", "name", block.data_set.c_str());
    if (!data_set) {
      document_.throw_attribute_error(control, "datSet", "its LN0 has no such DataSet");
    }
    for (const pugi::xml_node fcda : data_set.children("FCDA")) {
      block.logical_nodes.insert(get_logical_node(block.ied_name, fcda));
    }
    for (const pugi::xml_node fcda : data_set.children("FCDA")) {
      const std::string reference = get_logical_node(block.ied_name, fcda);
      const pugi::xml_node instance = logical_nodes_.find_element(reference);
      if (!instance) {
        document_.throw_error(
            fcda, fmt::format(R"(names "{}/{}", but IED "{}" has no such logical node)", get_attribute(fcda, "ldInst"),
                              get_ln_name(fcda, "lnInst"), block.ied_name));
      }
      expander_.append_members(fcda, instance, reference, block.members);
    }
  }

  void read_address(pugi::xml_node control, SclControlBlock& block) const {
    const auto entry = addresses_.find(block.get_reference());
    const pugi::xml_node element = entry == addresses_.end() ? pugi::xml_node() : entry->second;
    const auto find_parameter = [&](const char* type) {
      return element.child("Address").find_child_by_attribute("P", "type", type);
    };
    const auto read_parameter = [&](const char* type, int base, std::uint32_t maximum) -> std::optional<std::uint32_t> {
      const pugi::xml_node parameter = find_parameter(type);
      if (!parameter) {
        return std::nullopt;
      }
      return document_.parse_unsigned(parameter, sanitize_scl_text(parameter.child_value()), base, maximum);
    };
    const auto read_time = [&](const char* tag) {
      const std::optional<double> seconds = document_.get_quantity(element.child(tag));
      // The schema fixes the multiplier of both times.
      const double factor = element.child(tag).attribute("multiplier").empty() ? 1 : 1e3;
      return seconds ? std::optional(from_milliseconds(std::clamp(*seconds * factor, -1e9, 1e9))) : std::nullopt;
    };
    block.address = {.subnetwork = get_attribute(element.parent().parent(), "name"),
                     .mac_address = sanitize_scl_text(find_parameter("MAC-Address").child_value()),
                     .appid = read_parameter("APPID", 16, 0xFFFF),
                     .vlan_id = read_parameter("VLAN-ID", 16, 0xFFF),
                     .vlan_priority = read_parameter("VLAN-PRIORITY", 10, 7),
                     .min_time = read_time("MinTime"),
                     .max_time = read_time("MaxTime")};
    if (block.address.mac_address.empty()) {
      document_.throw_attribute_error(control, "name", "the Communication section gives it no MAC-Address");
    }
  }

  void read_settings(pugi::xml_node control, SclControlBlock& block) const {
    const auto check_default = [&](const char* name, std::initializer_list<std::string_view> supported_values) {
      const std::string value = get_attribute(control, name);
      if (!value.empty() && std::ranges::count(supported_values, value) == 0) {
        document_.throw_attribute_error(control, name, fmt::format("expected {}", fmt::join(supported_values, " or ")));
      }
    };
    check_default("type", {"GOOSE"});
    check_default("multicast", {"true", "1"});
    check_default("securityEnable", {"None"});
    check_default("smpMod", {"SmpPerPeriod", "SmpPerSec"});
    block.conf_rev = document_.get_unsigned_attribute(control, "confRev", std::numeric_limits<std::uint32_t>::max());
    if (block.service == SclService::goose) {
      return;
    }
    block.smp_rate = document_.get_unsigned_attribute(control, "smpRate", std::numeric_limits<std::uint16_t>::max());
    block.is_rate_per_period = get_attribute(control, "smpMod") != "SmpPerSec";
    if (block.id.empty()) {
      document_.throw_error(control, "lacks the attribute smvID");
    }
  }

  /// A substation tells streams apart by their svID alone, also from one whose data set is unreadable.
  void reject_duplicate_ids() {
    std::multimap<std::string, const SclControlBlock*> streams;
    for (const SclControlBlock& block : model_.control_blocks) {
      if (block.service == SclService::sampled_values && addresses_.contains(block.get_reference())) {
        streams.emplace(block.id, &block);
      }
    }
    for (SclControlBlock& block : model_.control_blocks) {
      if (block.service != SclService::sampled_values || !block.error.empty()) {
        continue;
      }
      auto other = streams.lower_bound(block.id);
      std::advance(other, other->second == &block ? 1 : 0);
      if (other != streams.end() && other->first == block.id) {
        block.error = fmt::format(R"({}:{}: <SampledValueControl> smvID="{}": {} has it too; expected a unique one)",
                                  model_.file_name, block.line, block.id, other->second->get_reference());
      }
    }
  }

  /// `inherited` has the path and the ratings of `container`.
  void read_container(pugi::xml_node container, SclEquipment inherited, int depth) {
    check_depth(container, depth);
    if (has_tag(container, {"VoltageLevel", "Line"})) {
      const std::optional<double> volts = document_.get_quantity(container.child("Voltage"));
      inherited.voltage_kv = volts ? std::optional(*volts / 1e3) : std::nullopt;
      inherited.frequency_hz = document_.parse_number(container, get_attribute(container, "nomFreq"));
    }
    for (const pugi::xml_node child : container.children()) {
      SclEquipment equipment = inherited;
      equipment.path += (depth == 0 ? "" : "/") + get_attribute(child, "name");
      if (has_tag(child, {"Process", "Substation", "Line", "VoltageLevel", "Bay"})) {
        read_container(child, std::move(equipment), depth + 1);
      } else if (has_tag(child, {"ConductingEquipment"})) {
        equipment.type = get_attribute(child, "type");
        equipment.line = document_.get_line(child);
        equipment.is_grounded = !child.find_child_by_attribute("Terminal", "cNodeName", "grounded").empty();
        read_bindings(child, "", equipment, depth + 1);
        model_.equipment.push_back(std::move(equipment));
      }
    }
  }

  void read_bindings(pugi::xml_node container, const std::string& phase, SclEquipment& equipment, int depth) const {
    check_depth(container, depth);
    for (const pugi::xml_node child : container.children()) {
      if (has_tag(child, {"LNode"})) {
        equipment.bindings.push_back({get_logical_node(get_attribute(child, "iedName"), child),
                                      get_attribute(child, "lnClass"), phase, document_.get_line(child)});
      } else if (has_tag(child, {"SubEquipment", "EqFunction", "EqSubFunction"})) {
        const std::string own_phase = get_attribute(child, "phase");
        const bool has_phase = !own_phase.empty() && own_phase != "all" && own_phase != "none";
        read_bindings(child, has_phase ? own_phase : phase, equipment, depth + 1);
      }
    }
  }

  void check_depth(pugi::xml_node element, int depth) const {
    if (depth > SclDocument::kMaxDepth) {
      document_.throw_error(element, fmt::format("is nested deeper than the limit of {}", SclDocument::kMaxDepth));
    }
  }

  SclDocument document_;
  DataSetExpander expander_;
  /// By the IED's name and the LDevice's inst.
  std::map<std::pair<std::string, std::string>, Device> devices_;
  SclElementIndex logical_nodes_;
  /// The GSE or SMV element of each control block.
  std::map<std::string, pugi::xml_node> addresses_;
  SclModel model_;
};

}  // namespace

SclModel parse_scl(std::string text, const std::string& file_name) {
  return SclReader(std::move(text), file_name).read_model();
}

}  // namespace wabp
