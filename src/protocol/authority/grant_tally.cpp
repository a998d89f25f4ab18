#include "protocol/authority/grant_tally.hpp"

#include <tuple>

namespace wabp {

void GrantTally::add_grant(NodeId witness, const Grant& grant) {
  Entry& entry = find_or_replace_entry(entries_, witness);
  if (std::tie(grant.epoch, grant.until) >= std::tie(entry.epoch, entry.until)) {
    entry = {witness, grant.epoch, grant.from, grant.until, grant.highest_epoch <= grant.epoch, grant.witnesses};
  }
}

Timestamp GrantTally::compute_granted_until(Epoch epoch, Timestamp instant, Purpose purpose) const {
  const auto get_until = [&](const Entry& entry) {
    const bool is_eligible = entry.can_start_leader_term || purpose == Purpose::continue_leader_term;
    return entry.epoch == epoch && entry.from <= instant && is_eligible ? entry.until : Timestamp{};
  };
  const auto get_witness_until = [&](NodeId witness) {
    const auto entry =
        std::find_if(entries_.begin(), entries_.end(), [&](const Entry& other) { return other.witness == witness; });
    return entry == entries_.end() ? Timestamp{} : get_until(*entry);
  };
  // A set is appointed until the end of a grant that names it. A faulty witness can name any set, so two must agree.
  Timestamp granted_until = Timestamp::min();
  for (const Entry& entry : entries_) {
    const Timestamp until = get_until(entry);
    const auto is_confirmation = [&](const Entry& other) {
      return &other != &entry && get_until(other) >= until && other.witnesses == entry.witnesses;
    };
    if (until > std::max(instant, granted_until) &&
        (entry.witnesses.members.size() == 1 || std::any_of(entries_.begin(), entries_.end(), is_confirmation))) {
      granted_until =
          std::max(granted_until, std::min(until, compute_quorum_value(entry.witnesses, get_witness_until)));
    }
  }
  return granted_until;
}

std::optional<Epoch> GrantTally::find_granted_epoch(Timestamp from, Timestamp until) const {
  for (const Entry& entry : entries_) {
    if (entry.until > until && compute_granted_until(entry.epoch, from, Purpose::start_leader_term) > until) {
      return entry.epoch;
    }
  }
  return std::nullopt;
}

Timestamp GrantTally::find_next_start(Timestamp now, Duration clock_error_bound) const {
  Timestamp next_start = kNever;
  for (const Entry& entry : entries_) {
    if (entry.from + clock_error_bound > now) {
      next_start = std::min(next_start, entry.from + clock_error_bound);
    }
  }
  return next_start;
}

}  // namespace wabp
