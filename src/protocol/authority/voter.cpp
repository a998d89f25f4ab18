#include "protocol/authority/voter.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "protocol/authority/quorum.hpp"
#include "protocol/authority/serial.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {

Voter::Voter(const AreaConfig& area) : area_(area) {
  if (area.witnesses.size() <= kMaxWitnesses) {
    lease_.witnesses.members.assign(area.witnesses.begin(), area.witnesses.end());
  }
  if (area.witnesses.empty() || !are_valid_members(lease_.witnesses.members)) {
    throw InputError(fmt::format("area {} lists {} witnesses; expected 1 to {} distinct substations of the area",
                                 to_underlying(area.id), area.witnesses.size(), kMaxWitnesses));
  }
}

void Voter::adopt_witnesses(Generation generation, const WitnessList& members, Timestamp now) {
  const Generation own_generation = lease_.witnesses.generation;
  const bool is_newer = generation > own_generation || is_from_future(own_generation, area_, now);
  if (!is_newer || is_from_future(generation, area_, now) || !are_valid_members(members)) {
    return;
  }
  if (have_same_members(members, lease_.witnesses.members)) {
    lease_.witnesses.generation = generation;
  } else if (now - area_.authority.clock_error_bound >= lease_.previous_until) {
    lease_.witnesses = WitnessSet{generation, members, lease_.witnesses.members};
    lease_.previous_until = lease_.until;
  }
}

const WitnessLease& Voter::extend_lease(Timestamp requested_until, Timestamp now) {
  lease_.until = std::max(lease_.until, std::min(requested_until, now + kWitnessLeaseLength));
  return lease_;
}

void Voter::reset_times() { lease_.previous_until = lease_.until = {}; }

bool Voter::are_valid_members(const WitnessList& members) const {
  return members.size() == area_.witnesses.size() && std::all_of(members.begin(), members.end(), [&](NodeId member) {
           return any_of_equal(area_.substations, member) && std::count(members.begin(), members.end(), member) == 1;
         });
}

Timestamp get_supported_until(const WitnessLease& lease, const WitnessSet& witnesses, Timestamp instant) {
  const auto is_required = [&](const WitnessList& members) {
    return have_same_members(members, witnesses.members) || have_same_members(members, witnesses.previous_members);
  };
  const bool is_supported = is_required(lease.witnesses.members) &&
                            (instant >= lease.previous_until || is_required(lease.witnesses.previous_members));
  return is_supported ? lease.until : Timestamp{};
}

}  // namespace wabp
