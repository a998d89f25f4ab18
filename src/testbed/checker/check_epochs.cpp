#include <map>
#include <utility>

#include "common/wire/endpoint.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// Returns the largest EpochLead that the area's masters can have needed by `time`. A lead is whole seconds, and rises
/// when an epoch is ahead of a master's clock: that clock has moved back, or its peer's has moved ahead of it.
Duration bound_epoch_lead(const RunAnalysis& analysis, const AreaConfig& area, Timestamp time) {
  const Duration tolerance = area.authority.clock_error_bound;
  Duration largest_lead{};
  for (const NodeId master : area.masters) {
    Duration lead{};
    Duration total_change{};
    for (const InjectedEvent& event : analysis.record.events) {
      if (event.at > time || std::ranges::count(event.targets, master) == 0) {
        continue;
      }
      const Timestamp end = event.drift_ppm == 0 ? event.at : std::min(time, event.until.value_or(kNever));
      const Duration change =
          event.clock_offset + std::chrono::round<Duration>((end - event.at) * event.drift_ppm / 1e6);
      total_change += std::chrono::abs(change);
      // A master that is further ahead of its peer hears none of its substations, or its peer does not.
      const Duration advance = analysis.get_timeline(master).get_clock_offset(end) -
                               analysis.get_timeline(get_peer_master(area, master)).get_clock_offset(end);
      if (change < Duration{} && total_change > tolerance) {
        lead += 1s - change;
      } else if (change > Duration{} && advance > tolerance && (advance <= kMaxDatagramAge || event.drift_ppm != 0)) {
        lead += 1s;
      }
    }
    largest_lead = std::max(largest_lead, lead);
  }
  return largest_lead;
}

/// An epoch is twice the microseconds of the instant of its selection, plus the index of its master.
bool is_ahead_of_clock(const RunAnalysis& analysis, const AuthorityClaim& claim) {
  const AreaConfig& area = analysis.get_area(claim.area);
  const Timestamp selected_at{static_cast<std::int64_t>(to_underlying(claim.epoch) / 2) * 1us};
  return selected_at >
         claim.from + bound_epoch_lead(analysis, area, claim.first_sent_at) + 2 * area.authority.clock_error_bound;
}

void check_claimed_epochs(const RunAnalysis& analysis, Report& report) {
  std::multimap<Timestamp, const AuthorityClaim*> claims;
  for (const AuthorityClaim& claim : analysis.record.traffic.claims) {
    claims.emplace(analysis.get_timeline(claim.master).to_true_time(claim.from, claim.first_sent_at), &claim);
  }
  std::map<AreaId, const AuthorityClaim*> previous_claims;
  std::map<std::pair<AreaId, Epoch>, const AuthorityClaim*> last_epoch_claims;
  for (const auto& entry : claims) {
    const AuthorityClaim& claim = *entry.second;
    const AuthorityClaim* previous = std::exchange(previous_claims[claim.area], &claim);
    const auto report_violation = [&](std::string_view defect) {
      report.violations.push_back(
          {Promise::p5, fmt::format("{} claimed epoch {} at {}, {}", analysis.get_node_name(claim.master),
                                    to_underlying(claim.epoch), analysis.format_time(claim.from), defect)});
    };
    // A master whose clock is ahead begins its term early in true time, while its peer continues the preceding one.
    // Epochs must rise across a backward step, so no term continues across one.
    const AuthorityClaim* earlier = std::exchange(last_epoch_claims[{claim.area, claim.epoch}], &claim);
    const NodeTimeline& timeline = analysis.get_timeline(claim.master);
    const bool continues_earlier_term =
        earlier != nullptr && previous->master != claim.master && claim.from < previous->from &&
        timeline.count_backward_steps(earlier->first_sent_at) == timeline.count_backward_steps(claim.first_sent_at);
    // check_authority() judges claims that overlap.
    if (previous != nullptr && claim.epoch < previous->epoch && entry.first > previous->last_sent_at &&
        !continues_earlier_term) {
      report_violation(fmt::format("after the higher epoch {}", to_underlying(previous->epoch)));
    } else if (is_ahead_of_clock(analysis, claim)) {
      report_violation("which is ahead of its clock");
    }
  }
}

/// A command is stale only under an epoch that started after its own. Quorums intersect, so the times in their grants
/// are ordered whatever the clocks' errors.
void check_stale_rejections(const RunAnalysis& analysis, Report& report) {
  for (const auto& [window, history] : analysis.windows) {
    for (const CommandResult& rejection : history.rejections) {
      if (rejection.result.verdict != Verdict::stale_epoch || !rejection.logged) {
        continue;
      }
      const AreaConfig& area = analysis.get_area(window.zone);
      const auto own = analysis.leader_terms.find({area.id, rejection.result.epoch});
      const auto higher = analysis.leader_terms.find({area.id, rejection.logged->current_epoch});
      // The higher epoch may have been granted at any time since the rejected one.
      const auto may_lack_grants = [&] {
        return analysis.find_unobserved_grant_times(area, get_epoch_master(area, rejection.logged->current_epoch))
            .intersects({own->second.started_at, rejection.true_time});
      };
      if (own != analysis.leader_terms.end() && !may_lack_grants() &&
          (higher == analysis.leader_terms.end() ||
           higher->second.granted.get_spans().back().until <= own->second.granted.get_spans().front().from)) {
        report.violations.push_back(
            {Promise::p4,
             fmt::format("{} rejected epoch {} for {} as stale, although its epoch {} did not start later",
                         analysis.get_node_name(rejection.result.substation), to_underlying(rejection.result.epoch),
                         analysis.format_window(window), to_underlying(rejection.logged->current_epoch))});
      }
    }
  }
}

}  // namespace

void check_epochs(const RunAnalysis& analysis, Report& report) {
  check_claimed_epochs(analysis, report);
  check_stale_rejections(analysis, report);
}

}  // namespace wabp
