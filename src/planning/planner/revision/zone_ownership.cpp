#include "planning/planner/revision/zone_ownership.hpp"

#include <map>
#include <set>

#include "common/core/area_inheritance.hpp"
#include "planning/planner/deployment.hpp"

namespace wabp {
namespace {

std::optional<std::uint32_t> find_ownership_id(const ZonesById& zones, ZoneId zone) {
  return zones.contains(zone) ? zones.at(zone).ownership_id : std::nullopt;
}

template <class T>
std::optional<std::vector<T>> omit_if_empty(std::vector<T> values) {
  return values.empty() ? std::nullopt : std::optional(std::move(values));
}

class OwnershipAssignment {
 public:
  OwnershipAssignment(const std::vector<MasterConfig>& running, Plan& plan)
      : plan_(plan),
        running_masters_(running),
        running_(index_master_zones(running)),
        moves_(plan.registry.zone_moves.value_or(std::vector<ZoneMove>())) {
    for (const RemovedZone& removed : get_removed_zones(plan.registry)) {
      last_owners_[removed.zone] = removed.area;
    }
    for (const auto& [id, zone] : running_) {
      last_owners_[id] = zone.area;
    }
  }

  /// Keeps each uncommitted move that the plan still makes.
  void revise_pending_moves(const ZonesById& written) {
    const ZonesById planned = index_master_zones(make_area_masters(plan_));
    for (ZoneMove& move : moves_) {
      std::erase_if(move.zones, [&](ZoneId zone) {
        if (!move.ownership_id || find_ownership_id(written, zone) != move.ownership_id ||
            find_ownership_id(running_, zone) == move.ownership_id) {
          return false;
        }
        last_owners_.try_emplace(zone, move.from_area);
        if (!planned.contains(zone) || planned.at(zone).area != move.to_area) {
          return true;
        }
        pending_zones_.insert(zone);
        return false;
      });
    }
    std::erase_if(moves_, [](const ZoneMove& move) { return move.zones.empty(); });
    plan_.registry.zone_moves = omit_if_empty(moves_);
    planned_masters_ = make_area_masters(plan_);
    planned_ = index_master_zones(planned_masters_);
  }

  bool add_moves(std::uint32_t ownership_id) {
    for (const auto& [id, zone] : planned_) {
      // The ids differ after plan.json has been restored from a backup.
      if ((last_owners_.contains(id) && last_owners_.at(id) != zone.area) ||
          (running_.contains(id) && running_.at(id).ownership_id != zone.ownership_id)) {
        add_move(zone);
      }
    }
    add_returning_zone_moves();
    add_successor_moves();
    if (!pending_zones_.empty()) {
      add_renewed_zone_moves();
    }
    add_dependent_moves();
    const std::uint32_t revision = moves_.empty() ? 1 : moves_.back().revision + 1;
    for (auto& [areas, zones] : new_moves_) {
      moves_.push_back({revision, areas.first, areas.second, std::move(zones), std::nullopt, ownership_id});
    }
    plan_.registry.zone_moves = omit_if_empty(moves_);
    std::vector<RemovedZone> removed_zones;
    for (const auto& [zone, area] : last_owners_) {
      if (!planned_.contains(zone)) {
        removed_zones.push_back({zone, area});
      }
    }
    plan_.registry.removed_zones = omit_if_empty(removed_zones);
    return !pending_zones_.empty();
  }

 private:
  void add_move(const ZoneConfig& zone) {
    if (pending_zones_.insert(zone.id).second) {
      const AreaId former_area = last_owners_.contains(zone.id) ? last_owners_.at(zone.id) : zone.area;
      new_moves_[{former_area, zone.area}].push_back(zone.id);
    }
  }

  /// The rollout of a successor releases a removed zone if a master still runs it, so its return needs an `adopt`.
  void add_returning_zone_moves() {
    std::set<ZoneId> moved_zones;
    for (const ZoneMove& move : moves_) {
      moved_zones.insert(move.zones.begin(), move.zones.end());
    }
    for (const ZoneLineage& lineage : plan_.registry.zone_lineages.value_or(std::vector<ZoneLineage>())) {
      for (const ZonePredecessor& predecessor : lineage.predecessors) {
        if (moved_zones.contains(lineage.zone) && planned_.contains(predecessor.zone) &&
            !running_.contains(predecessor.zone)) {
          add_move(planned_.at(predecessor.zone));
        }
      }
    }
  }

  /// Returns the last owner of each zone of IdRegistry::unmatched_plant that the running files lack, if it still runs.
  std::map<ZoneId, AreaId> list_unmatched_owners() const {
    std::set<AreaId> running_areas;
    for (const auto& [id, zone] : running_) {
      running_areas.insert(zone.area);
    }
    std::map<ZoneId, AreaId> owners;
    for (const UnmatchedPlant& plant : plan_.registry.unmatched_plant.value_or(std::vector<UnmatchedPlant>())) {
      if (plant.area && running_areas.contains(*plant.area) && !running_.contains(ZoneId{plant.id})) {
        owners[ZoneId{plant.id}] = *plant.area;
      }
    }
    return owners;
  }

  /// Returns whether another area has the orders on one of `owners` which the added `zone` is the first to continue.
  bool has_foreign_owner(const ZoneConfig& zone, const std::map<ZoneId, AreaId>& owners) const {
    for (const ZonePredecessor& predecessor : zone.get_predecessors()) {
      const auto has_inherited = [&](const ZonePredecessor& other) {
        return running_.contains(other.zone) && continues_zone(running_.at(other.zone), predecessor.zone, 0);
      };
      if (const auto owner = owners.find(predecessor.zone);
          owner != owners.end() && owner->second != zone.area && !running_.contains(zone.id) &&
          std::ranges::none_of(zone.get_predecessors(), has_inherited)) {
        return true;
      }
    }
    return false;
  }

  /// Only a rollout takes orders to another area. It releases the predecessors there, so that they take no later one.
  void add_successor_moves() {
    const std::map<ZoneId, AreaId> unmatched_owners = list_unmatched_owners();
    const AreaInheritance inheritance(running_masters_, planned_masters_);
    for (const auto& [id, zone] : planned_) {
      if (!inheritance.list_left_areas(zone).empty() || !inheritance.list_entered_areas(zone).empty() ||
          has_foreign_owner(zone, unmatched_owners)) {
        add_move(zone);
      }
      for (const ZoneConfig* predecessor : list_running_predecessors(zone, running_)) {
        if (predecessor->area == zone.area) {
          continue;
        }
        if (planned_.contains(predecessor->id)) {
          add_move(planned_.at(predecessor->id));
        } else {
          last_owners_[predecessor->id] = zone.area;
        }
      }
    }
  }

  /// Returns the old and the new id of each running breaker that the plan replaces.
  std::set<TerminalId> list_renewed_breakers() const {
    std::map<TerminalId, std::uint32_t> running_generations;
    for (const auto& [id, zone] : running_) {
      for (const ZoneTerminal& breaker : zone.breakers) {
        running_generations[breaker.terminal] =
            get_breaker_generation(zone.get_breaker_predecessors(), breaker.terminal);
      }
    }
    std::set<TerminalId> breakers;
    for (const auto& [id, zone] : planned_) {
      for (const BreakerPredecessor& entry : zone.get_breaker_predecessors()) {
        if (const auto running = running_generations.find(entry.predecessor);
            running != running_generations.end() && running->second <= entry.generation) {
          breakers.insert({entry.breaker, entry.predecessor});
        }
      }
    }
    return breakers;
  }

  /// An abort returns to the running files, which no order on a new id or generation binds. So every zone that has one,
  /// or has a breaker with one, joins the rollout, which translates its orders in both directions.
  void add_renewed_zone_moves() {
    const std::set<TerminalId> renewed_breakers = list_renewed_breakers();
    const auto has_renewed_breaker = [&](const ZoneConfig& zone) {
      return std::ranges::any_of(
          zone.breakers, [&](const ZoneTerminal& breaker) { return renewed_breakers.contains(breaker.terminal); });
    };
    for (const auto& [id, zone] : planned_) {
      const auto running = running_.find(id);
      if (has_renewed_breaker(zone) || !list_running_predecessors(zone, running_).empty() ||
          (running != running_.end() &&
           (running->second.generation != zone.generation || has_renewed_breaker(running->second)))) {
        add_move(zone);
      }
    }
  }

  /// Returns the zones with a breaker whose earlier blocks their area did not get.
  std::vector<ZoneId> list_zones_with_gained_breakers() const {
    std::map<TerminalId, std::set<AreaId>> breaker_areas;
    for (const auto& [id, zone] : running_) {
      for (const ZoneTerminal& breaker : zone.breakers) {
        if (!zone.has_gained_breaker.value_or(false)) {
          breaker_areas[breaker.terminal].insert(zone.area);
        }
      }
    }
    std::vector<ZoneId> zones;
    for (const auto& [id, zone] : planned_) {
      const auto is_gained = [&, area = zone.area](TerminalId breaker) {
        return breaker_areas.contains(breaker) && !breaker_areas.at(breaker).contains(area);
      };
      if (!pending_zones_.contains(id) &&
          (std::ranges::any_of(zone.breakers, is_gained, &ZoneTerminal::terminal) ||
           std::ranges::any_of(zone.get_breaker_predecessors(), is_gained, &BreakerPredecessor::predecessor))) {
        zones.push_back(id);
      }
    }
    return zones;
  }

  /// A gained breaker obeys the blocks of its own area, which are incomplete while a zone with that breaker moves.
  /// Also renews the id of a returning zone, which a rollout would otherwise take for that of a pending move.
  void add_dependent_moves() {
    std::set<TerminalId> moved_breakers;
    for (const ZoneId zone : pending_zones_) {
      for (const ZoneTerminal& breaker : planned_.at(zone).breakers) {
        moved_breakers.insert(breaker.terminal);
      }
    }
    const auto is_moved = [&](const ZoneTerminal& breaker) { return moved_breakers.contains(breaker.terminal); };
    for (const ZoneId zone : list_zones_with_gained_breakers()) {
      if (std::ranges::any_of(planned_.at(zone).breakers, is_moved)) {
        add_move(planned_.at(zone));
      }
    }
    for (const auto& [id, zone] : planned_) {
      if (!pending_zones_.empty() && zone.ownership_id && !running_.contains(id)) {
        add_move(zone);
      }
    }
    plan_.registry.zones_with_gained_breakers = omit_if_empty(list_zones_with_gained_breakers());
  }

  Plan& plan_;
  const std::vector<MasterConfig>& running_masters_;
  std::vector<MasterConfig> planned_masters_;
  ZonesById running_;
  ZonesById planned_;
  std::map<ZoneId, AreaId> last_owners_;
  std::vector<ZoneMove> moves_;
  /// By the former and the new area.
  std::map<std::pair<AreaId, AreaId>, std::vector<ZoneId>> new_moves_;
  std::set<ZoneId> pending_zones_;
};

}  // namespace

std::vector<MasterConfig> make_area_masters(const Plan& plan) {
  std::vector<MasterConfig> masters;
  std::ranges::transform(plan.areas, std::back_inserter(masters), [&](const AreaConfig& area) {
    return make_master_daemon_config(plan, area.masters[0], {}).master;
  });
  return masters;
}

bool assign_ownership_ids(const std::vector<MasterConfig>& running, const std::vector<MasterConfig>& written,
                          std::uint32_t ownership_id, Plan& plan) {
  OwnershipAssignment assignment(running, plan);
  assignment.revise_pending_moves(index_master_zones(written));
  return assignment.add_moves(ownership_id);
}

}  // namespace wabp
