#include <algorithm>
#include <set>

#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// A grant or claim that rests on a wrong clock may lie this far from the instant at which the clock was wrong.
constexpr Duration kClockEffectTime = 100ms;

/// One list for each of AreaConfig::masters.
using MasterSpans = std::array<std::vector<TimeSpan>, 2>;

class AuthorityCheck {
 public:
  AuthorityCheck(const RunAnalysis& analysis, Report& report) : analysis_(analysis), report_(report) {}

  void check_grants() {
    // Grants state readings of the witness's clock, which are other instants after a backward step. check_claims()
    // compares the two sides of a step in true time.
    std::map<std::tuple<AreaId, NodeId, std::size_t>, MasterSpans> witness_spans;
    for (const GrantInterval& grant : analysis_.record.traffic.grants) {
      const std::size_t step_count = analysis_.get_timeline(grant.witness).count_backward_steps(grant.first_sent_at);
      witness_spans[{grant.area, grant.witness, step_count}][to_underlying(grant.epoch) % 2].push_back(
          {grant.from, grant.until});
      clock_nodes_[grant.area].insert(grant.witness);
    }
    for (const AreaConfig& area : analysis_.description.topology.areas) {
      clock_nodes_[area.id].insert(area.masters.begin(), area.masters.end());
    }
    for (const auto& [key, spans] : witness_spans) {
      const auto& [area, witness, step_count] = key;
      check_exclusive(area, spans, fmt::format("witness {} granted", analysis_.get_node_name(witness)));
    }
    for (const AreaConfig& area : analysis_.description.topology.areas) {
      const TimeSet overlaps =
          analysis_.held_times.at(area.masters[0]).compute_intersection(analysis_.held_times.at(area.masters[1]));
      for (const TimeSpan& overlap : overlaps.get_spans()) {
        if (!is_repeated_time(area, overlap)) {
          report_overlap(area.id, overlap, "a peer or majorities granted");
        }
      }
    }
  }

  void check_claims() {
    std::map<AreaId, MasterSpans> area_spans;
    for (const AuthorityClaim& claim : analysis_.record.traffic.claims) {
      const NodeTimeline& timeline = analysis_.get_timeline(claim.master);
      // A step ends a claim, but the bids that leave just after it carry times that were read before it.
      const Duration offset = claim.from - timeline.to_true_time(claim.from, claim.first_sent_at);
      const Duration end_offset = offset + timeline.get_clock_drift({claim.first_sent_at, claim.last_sent_at});
      const bool is_primary = analysis_.get_area(claim.area).masters[0] == claim.master;
      area_spans[claim.area][is_primary ? 0 : 1].push_back({claim.from - offset, claim.until - end_offset});
      if (!is_held(claim.area, claim.master, claim.epoch, {claim.from, claim.until})) {
        report_breach(claim.area, {claim.first_sent_at, claim.last_sent_at},
                      fmt::format("{} claimed epoch {} from {} to {} without the grants of a majority or its peer",
                                  analysis_.get_node_name(claim.master), to_underlying(claim.epoch),
                                  analysis_.format_time(claim.from), analysis_.format_time(claim.until)));
      }
    }
    for (const auto& [area, spans] : area_spans) {
      check_exclusive(area, spans, "the bids claimed");
    }
  }

  void check_commands() {
    for (const auto& [window, history] : analysis_.windows) {
      for (const CommandTraffic* command : history.commands) {
        if (!command->is_staged && check_issue(window, command->master, command->epoch, command->first_issued_at)) {
          check_issue(window, command->master, command->epoch, command->last_issued_at);
        }
      }
      for (const CommandResult& execution : history.executions) {
        if (execution.logged) {
          check_issue(window, execution.logged->master, execution.result.epoch, execution.logged->issued_at);
        }
      }
    }
  }

 private:
  bool is_held(AreaId area, NodeId master, Epoch epoch, TimeSpan span) const {
    const AreaConfig& config = analysis_.get_area(area);
    const auto leader_term = analysis_.leader_terms.find({area, epoch});
    const TimeSet held = leader_term != analysis_.leader_terms.end() ? leader_term->second.held : TimeSet();
    const auto may_have_been_granted = [&] {
      std::vector<TimeSpan> spans = analysis_.find_unobserved_grant_times(config, master).get_spans();
      held.append_spans_to(spans);
      return TimeSet(spans).covers(span);
    };
    return get_epoch_master(config, epoch) == master && (held.covers(span) || may_have_been_granted());
  }

  bool check_issue(const Window& window, NodeId master, Epoch epoch, Timestamp issued_at) {
    const AreaId area = analysis_.get_zone(window.zone).area;
    if (is_held(area, master, epoch, {issued_at, issued_at})) {
      return true;
    }
    report_breach(area, {issued_at, issued_at},
                  fmt::format("a command of {} for {} was issued at {}, when it did not hold epoch {}",
                              analysis_.get_node_name(master), analysis_.format_window(window),
                              analysis_.format_time(issued_at), to_underlying(epoch)));
    return false;
  }

  void check_exclusive(AreaId area, const MasterSpans& spans, std::string_view subject) {
    const TimeSet overlaps = TimeSet(spans[0]).compute_intersection(TimeSet(spans[1]));
    for (const TimeSpan& overlap : overlaps.get_spans()) {
      report_overlap(area, overlap, subject);
    }
  }

  /// Returns whether, of each two masters' terms that hold readings of `overlap`, the first was ended by a backward
  /// step of its master's clock before the second started.
  bool is_repeated_time(const AreaConfig& area, TimeSpan overlap) const {
    std::vector<std::pair<Timestamp, NodeId>> starts;
    for (const auto& [key, leader_term] : analysis_.leader_terms) {
      if (key.first == area.id && leader_term.held.intersects(overlap)) {
        starts.emplace_back(find_first_send(area.id, key.second).value_or(leader_term.started_at),
                            get_epoch_master(area, key.second));
      }
    }
    std::ranges::sort(starts);
    const auto are_concurrent = [&](const auto& first, const auto& second) {
      const NodeTimeline& timeline = analysis_.get_timeline(first.second);
      return first.second != second.second &&
             timeline.count_backward_steps(first.first) == timeline.count_backward_steps(second.first);
    };
    return starts.size() > 1 && std::ranges::adjacent_find(starts, are_concurrent) == starts.end();
  }

  /// Returns when the first witness granted `epoch`. Unlike LeaderTerm::started_at, that is always in true time.
  std::optional<Timestamp> find_first_send(AreaId area, Epoch epoch) const {
    std::optional<Timestamp> time;
    for (const GrantInterval& grant : analysis_.record.traffic.grants) {
      if (grant.area == area && grant.epoch == epoch) {
        time = std::min(time.value_or(kNever), grant.first_sent_at);
      }
    }
    return time;
  }

  void report_overlap(AreaId area, TimeSpan overlap, std::string_view subject) {
    report_breach(area, overlap,
                  fmt::format("{} authority for both masters of area {} from {} to {}", subject, to_underlying(area),
                              analysis_.format_time(overlap.from), analysis_.format_time(overlap.until)));
  }

  void report_breach(AreaId area, TimeSpan span, const std::string& detail) {
    const Duration bound = analysis_.get_area(area).authority.clock_error_bound;
    for (const NodeId node : clock_nodes_[area]) {
      // `span` may be a reading of this node's clock.
      const NodeTimeline& timeline = analysis_.get_timeline(node);
      const TimeSpan true_span{std::min(span.from, timeline.to_true_time(span.from)),
                               std::max(span.until, timeline.to_latest_true_time(span.until))};
      if (timeline.get_clock_error(true_span.widen_by(kClockEffectTime, kClockEffectTime)) > bound) {
        report_.notes.push_back(fmt::format("outside the assumptions of P5, as the clock of {} exceeded its bound: {}",
                                            analysis_.get_node_name(node), detail));
        return;
      }
    }
    report_.violations.push_back({Promise::p5, detail});
  }

  const RunAnalysis& analysis_;
  Report& report_;
  /// The masters and witnesses of each area.
  std::map<AreaId, std::set<NodeId>> clock_nodes_;
};

}  // namespace

void check_authority(const RunAnalysis& analysis, Report& report) {
  AuthorityCheck check(analysis, report);
  check.check_grants();
  check.check_claims();
  check.check_commands();
}

}  // namespace wabp
