#pragma once

#include <unordered_map>

#include "planning/grid/link_cuts.hpp"
#include "planning/planner/path_model.hpp"

namespace wabp {

using CutIndex = std::uint32_t;

/// A cut after which some sites have no route to others.
struct SplittingCut {
  CutIndex cut = 0;
  /// Numbers the detached components from 1. Every other site is in component 0.
  std::unordered_map<SiteIndex, std::size_t> components;

  [[nodiscard]] std::size_t get_component(SiteIndex site) const {
    return components.contains(site) ? components.at(site) : 0;
  }

  /// Returns those of `sites` that have a route to neither of `masters`.
  [[nodiscard]] std::vector<SiteIndex> find_isolated_sites(std::span<const SiteIndex> sites,
                                                           std::span<const SiteIndex> masters) const;
};

/// For each of an area's masters, the cuts that interrupt its route to one witness, in ascending order.
using WitnessCuts = std::array<std::vector<CutIndex>, 2>;

/// The effects of each single cut of a communication graph.
class CutAnalysis {
 public:
  explicit CutAnalysis(const CommunicationGraph& graph);

  [[nodiscard]] const LinkCut& get_cut(CutIndex cut) const { return cuts_[cut]; }

  /// Returns the cuts that contain any of `links`, in ascending order.
  [[nodiscard]] std::vector<CutIndex> find_link_cuts(std::span<const LinkIndex> links) const;

  /// Returns the cuts that interrupt the path between two nodes, in ascending order.
  std::vector<CutIndex> find_path_cuts(PathModel& paths, NodeId first, NodeId second) const;

  WitnessCuts find_witness_cuts(PathModel& paths, const AreaConfig& area, NodeId witness) const;

  /// Returns the cuts that separate some of `sites` from others.
  [[nodiscard]] std::vector<const SplittingCut*> find_splitting_cuts(std::span<const SiteIndex> sites) const;

 private:
  std::vector<LinkCut> cuts_;
  std::vector<std::vector<CutIndex>> link_cuts_;
  std::vector<SplittingCut> splitting_cuts_;
  /// For each site, the indices of the entries of splitting_cuts_ that detach it.
  std::vector<std::vector<std::size_t>> site_splits_;
};

/// Returns the cuts that interrupt the routes of a majority of `witnesses` to one master and of a majority to the
/// other, so that neither master keeps authority until the network has rerouted.
std::vector<CutIndex> find_majority_cuts(std::span<const WitnessCuts> witnesses);

}  // namespace wabp
