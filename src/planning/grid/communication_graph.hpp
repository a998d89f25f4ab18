#pragma once

#include <array>
#include <string>
#include <vector>

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// A vertex of the communication graph: the substations by index, then the repeaters, then (in a Plan) the masters.
using SiteIndex = std::uint32_t;
using LinkIndex = std::uint32_t;

/// A `lan` link joins a master to the substation that houses it.
enum class LinkMedium : std::uint8_t { fiber, microwave, leased, lan };
BOOST_DESCRIBE_ENUM(LinkMedium, fiber, microwave, leased, lan)

/// A full-duplex link.
struct CommunicationLink {
  std::string name;
  std::array<SiteIndex, 2> sites{};
  LinkMedium medium = LinkMedium::fiber;
  /// One way, including the equipment delay of the hop.
  double delay_ms = 0;
  /// In each direction.
  double bandwidth_mbit_s = 0;
  /// Links that name the same group (a duct, a tower line, a radio mast) can fail together.
  std::vector<std::string> risk_groups;
};
BOOST_DESCRIBE_STRUCT(CommunicationLink, (), (name, sites, medium, delay_ms, bandwidth_mbit_s, risk_groups))

struct CommunicationGraph {
  SiteIndex site_count = 0;
  /// Sites that forward traffic and are not substations.
  std::vector<GridSubstation> repeaters;
  std::vector<CommunicationLink> links;
};

/// What the planner starts from: an imported or generated grid with its links.
struct GridInput {
  GridModel grid;
  CommunicationGraph communication;
  /// True if the input has no link table.
  bool has_derived_links = false;
};

}  // namespace wabp
