#pragma once

#include "protocol/authority/quorum.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {

/// A master's record of one witness's latest answer.
struct WitnessLink {
  NodeId witness{};
  Grant answer;
  DelayEstimator delay;
  /// The latest ones, oldest first.
  StaticVector<Duration, 4> round_trips;
  /// A rise above the least of `round_trips` counts less the time since it, and so up to this time.
  Timestamp rise_until;
  Timestamp answer_sent_at;
  Timestamp answer_received_at;
  /// The witness counts as heard before this time.
  Timestamp until;
};

/// The answers of the witnesses to one master.
class WitnessLinks {
 public:
  void record_answer(const Envelope& envelope, const Grant& answer);

  /// Returns null unless `witness` is heard at `now`.
  const WitnessLink* find_heard_link(NodeId witness, Timestamp now) const;

  /// Returns whether a quorum of `witnesses` are heard and satisfy `predicate`.
  template <class Predicate>
  bool has_quorum(const WitnessSet& witnesses, Timestamp now, Predicate predicate) const {
    return compute_quorum_value(witnesses, [&](NodeId witness) {
      const WitnessLink* link = find_heard_link(witness, now);
      return link != nullptr && predicate(*link);
    });
  }

  /// Returns the largest `get_value(link)` of the heard witnesses, or zero.
  template <class Getter>
  auto compute_max_value(Timestamp now, Getter get_value) const {
    std::invoke_result_t<Getter, const WitnessLink&> value{};
    for (const WitnessLink& link : links_) {
      if (now < link.until) {
        value = std::max(value, get_value(link));
      }
    }
    return value;
  }

  /// Returns by how much the round trips to a quorum of `witnesses` have just risen. A lost datagram is no rise.
  Duration compute_round_trip_rise(const WitnessSet& witnesses, Timestamp now) const;

  /// Returns the measured delay from `witness`, at most kMaxWitnessDelay, or zero before its first answer.
  Duration get_delay(NodeId witness) const;

 private:
  StaticVector<WitnessLink, kMaxJointWitnesses> links_;
};

}  // namespace wabp
