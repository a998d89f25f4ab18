#include <algorithm>

#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/log_images.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// A running node with a working disk has synced an entry after this time.
constexpr Duration kSyncTimeout = 1s;
constexpr Duration kMaxRealDiskStall = 10s;
/// Two connected masters have merged their logs after this time, plus kMergeTimePerEntry for each entry.
constexpr Duration kMergeTimeout = 3s;
constexpr Duration kMergeTimePerEntry = 60us;
constexpr Duration kMergeSearchStep = 100ms;

std::string format_entry(const RunAnalysis& analysis, const LogImage::Entry& entry) {
  return entry.window ? "an entry for " + analysis.format_window(*entry.window) : "an entry without a window";
}

void check_restarts(const RunAnalysis& analysis, NodeId node, const std::vector<LogImage>& images, Report& report) {
  const NodeTimeline& timeline = analysis.get_timeline(node);
  for (std::size_t index = 1; index < images.size(); ++index) {
    const LogImage& before = images[index - 1];
    if (timeline.is_disk_replaced_near(before.taken_at)) {
      continue;
    }
    if (const auto* entry = before.find_missing_entry(before.entries.size(), images[index], false)) {
      add_violation(report, Promise::p3, "the log of {} lost {} in the restart at {}", analysis.get_node_name(node),
                    format_entry(analysis, *entry), analysis.format_time(before.taken_at));
    }
  }
}

/// What a master confirmed must be on its disk at its next crash, or at the end of the run.
void check_confirmations(const RunAnalysis& analysis, LogImages& images, Report& report) {
  // For each confirming master, image of its log and image of its peer's log: the longest confirmed prefix.
  std::map<std::tuple<NodeId, std::size_t, std::size_t>, const ReplicationConfirmation*> longest;
  for (const ReplicationConfirmation& confirmation : analysis.record.traffic.confirmations) {
    const std::vector<LogImage>& copies = images[confirmation.master];
    const std::vector<LogImage>& sources = images[confirmation.peer];
    const auto copy = std::ranges::lower_bound(copies, confirmation.sent_at, {}, &LogImage::taken_at);
    const auto source =
        std::ranges::find_if(sources, [&](const LogImage& image) { return image.has_prefix(confirmation.position); });
    if (copy == copies.end() || source == sources.end()) {
      ++report.unchecked_confirmation_count;
      continue;
    }
    const auto*& entry = longest[{confirmation.master, copy - copies.begin(), source - sources.begin()}];
    if (entry == nullptr || entry->position.entry_count < confirmation.position.entry_count) {
      entry = &confirmation;
    }
  }
  report.confirmation_count = analysis.record.traffic.confirmations.size();
  for (const auto& [key, confirmation] : longest) {
    const auto [master, copy_index, source_index] = key;
    const LogImage& source = images[confirmation->peer][source_index];
    if (const auto* entry =
            source.find_missing_entry(confirmation->position.entry_count, images[master][copy_index], true)) {
      add_violation(report, Promise::p3, "{} confirmed {} by {}, but its disk does not hold it",
                    analysis.get_node_name(master), format_entry(analysis, *entry),
                    analysis.format_time(confirmation->sent_at));
    }
  }
}

/// The end of the peer's log was lost with its host. A mark then needs a recorded confirmation, or an entry from before
/// that loss, or a later copy.
void check_marks_after_lost_log(const RunAnalysis& analysis, NodeId master, NodeId peer, LogImages& images,
                                Report& report) {
  const TimeSet& unobserved_times = analysis.get_timeline(peer).get_unobserved_times();
  for (const LogImage& image : images[master]) {
    std::size_t confirmed_count = 0;
    for (const ReplicationConfirmation& confirmation : analysis.record.traffic.confirmations) {
      if (confirmation.master == peer && image.has_prefix(confirmation.position)) {
        confirmed_count = std::max<std::size_t>(confirmed_count, confirmation.position.entry_count);
      }
    }
    const std::size_t saved_count = std::min<std::size_t>(image.log->saved_entry_count, image.entries.size());
    for (std::size_t index = confirmed_count; index < saved_count; ++index) {
      const LogImage::Entry& entry = image.entries[index];
      const auto holds_entry = [&](const LogImage& copy) { return copy.hashes.contains(entry.hash); };
      if (entry.is_replicated && entry.window && !unobserved_times.intersects({entry.window->start, kNever}) &&
          std::ranges::none_of(images[peer], holds_entry)) {
        add_violation(report, Promise::p3, "{} marked {} as saved after the log of {} was lost",
                      analysis.get_node_name(master), format_entry(analysis, entry), analysis.get_node_name(peer));
        return;
      }
    }
  }
}

void check_saved_marks(const RunAnalysis& analysis, NodeId master, NodeId peer, LogImages& images, Report& report) {
  if (analysis.get_timeline(peer).has_lost_log()) {
    check_marks_after_lost_log(analysis, master, peer, images, report);
    return;
  }
  const std::vector<LogImage>& copies = images[peer];
  for (const LogImage& image : images[master]) {
    const auto holds_saved_entries = [&](const LogImage& copy) {
      return image.find_missing_entry(image.log->saved_entry_count, copy, true) == nullptr;
    };
    if (!copies.empty() && std::none_of(copies.rbegin(), copies.rend(), holds_saved_entries)) {
      add_violation(
          report, Promise::p3, "{} marked {} as saved, but no log of {} holds it", analysis.get_node_name(master),
          format_entry(analysis, *image.find_missing_entry(image.log->saved_entry_count, copies.back(), true)),
          analysis.get_node_name(peer));
    }
  }
}

/// Returns whether `time` is after a restart event, and before the node's host carried it out.
bool is_restart_pending(const RunAnalysis& analysis, NodeId node, Timestamp time) {
  constexpr Duration kMaxRestartDelay = 1s;
  const Timestamp restarted_at = analysis.get_timeline(node).get_restart_time(time);
  std::optional<Timestamp> killed_at;
  for (const ArchivedLog& archive : analysis.record.archived_logs) {
    if (archive.log.node == node && archive.at >= restarted_at - analysis.get_host_clock_error(node)) {
      killed_at = std::min(killed_at.value_or(kNever), archive.at);
    }
  }
  return time < killed_at && time < restarted_at + kMaxRestartDelay;
}

/// Judges that `node` did `action` at `time`, and that no log holds it.
void check_unlogged_action(const RunAnalysis& analysis, NodeId node, Timestamp time, const std::string& action,
                           Report& report) {
  const NodeTimeline& timeline = analysis.get_timeline(node);
  const TimeSpan span{time, time + kSyncTimeout};
  if (!analysis.is_observed(node) || timeline.is_disrupted(span) || timeline.is_disk_impaired(span) ||
      is_restart_pending(analysis, node, time)) {
    return;
  }
  // A real disk can stall without an event, and commands do not wait for it.
  const std::optional<Timestamp> killed_at = timeline.find_kill({time, time + kMaxRealDiskStall});
  if (killed_at && !analysis.description.is_virtual_time) {
    report.notes.push_back(
        fmt::format("{} and had not synced it when it was killed at {}", action, analysis.format_time(*killed_at)));
  } else {
    add_violation(report, Promise::p3, "{} and never logged it", action);
  }
}

void check_window(const RunAnalysis& analysis, const Window& window, const WindowHistory& history, Report& report) {
  std::vector<BreakerSet> sets;
  for (const LoggedDecision& decision : history.decisions) {
    sets.push_back(decision.breakers);
  }
  std::map<NodeId, Timestamp> first_send_times;
  for (const CommandTraffic* command : history.commands) {
    sets.push_back(make_breaker_set(command->breakers));
    // A relayed copy has an entry of its own, with a later time.
    Timestamp& sent_at = first_send_times.try_emplace(command->master, kNever).first->second;
    sent_at = std::min(sent_at, command->first_sent_at);
  }
  if (!history.decisions.empty() && std::ranges::count(sets, sets.front()) != std::ssize(sets)) {
    add_violation(report, Promise::p3, "the logged decision for {} was reissued with different breakers",
                  analysis.format_window(window));
  }
  for (const auto& [master, sent_at] : first_send_times) {
    if (std::ranges::count(history.decisions, master, &LoggedDecision::master) == 0) {
      const std::string action =
          fmt::format("{} sent the decision for {}", analysis.get_node_name(master), analysis.format_window(window));
      check_unlogged_action(analysis, master, sent_at, action, report);
    }
  }
  for (const CommandResult& execution : history.executions) {
    if (!execution.logged) {
      check_unlogged_action(analysis, execution.result.substation, execution.true_time,
                            analysis.format_execution(window, execution), report);
    }
  }
}

/// Returns the time before which every decision of `area` must be in both logs at `time`; Timestamp{} if there is none.
Timestamp find_merge_horizon(const RunAnalysis& analysis, const AreaConfig& area, LogImages& images, Timestamp time) {
  Duration timeout = kMergeTimeout;
  for (const NodeId master : area.masters) {
    const auto image = std::ranges::lower_bound(images[master], time, {}, &LogImage::taken_at);
    timeout += image == images[master].end() ? 0s : kMergeTimePerEntry * std::ssize(image->entries);
  }
  const TimeSpan span{time - timeout, time};
  const auto was_able_to_merge = [&](NodeId master) {
    const NodeTimeline& timeline = analysis.get_timeline(master);
    return analysis.is_observed(master) && !timeline.is_disrupted(span) && !timeline.is_disk_impaired(span) &&
           timeline.get_clock_error(span) <= area.authority.clock_error_bound &&
           is_usable(analysis.get_worst_conditions(master, get_peer_master(area, master), span));
  };
  return std::ranges::all_of(area.masters, was_able_to_merge) ? span.from : Timestamp{};
}

/// Returns the latest merge horizon between the last loss of the peer's disk and `image`, a log of `master`.
Timestamp find_last_merge_horizon(const RunAnalysis& analysis, const AreaConfig& area, NodeId master,
                                  const LogImage& image, LogImages& images) {
  const NodeId peer = get_peer_master(area, master);
  Timestamp peer_replaced_at = analysis.description.started_at;
  for (const LogImage& peer_image : images[peer]) {
    if (peer_image.taken_at <= image.taken_at &&
        analysis.get_timeline(peer).is_disk_replaced_near(peer_image.taken_at)) {
      peer_replaced_at = peer_image.taken_at;
    }
  }
  Timestamp horizon;
  for (Timestamp time = image.taken_at; time > peer_replaced_at && horizon == Timestamp{}; time -= kMergeSearchStep) {
    horizon = find_merge_horizon(analysis, area, images, time);
  }
  return horizon;
}

/// A decision may vanish with the disk of `master` only if its peer had no opportunity to copy it.
void check_disk_losses(const RunAnalysis& analysis, const AreaConfig& area, NodeId master, LogImages& images,
                       Report& report) {
  const NodeId peer = get_peer_master(area, master);
  for (const LogImage& image : images[master]) {
    const auto copy = std::ranges::lower_bound(images[peer], image.taken_at, {}, &LogImage::taken_at);
    if (image.taken_at == kNever || copy == images[peer].end() ||
        !analysis.get_timeline(master).is_disk_replaced_near(image.taken_at)) {
      continue;
    }
    const Timestamp horizon = find_last_merge_horizon(analysis, area, master, image, images);
    for (const LogImage::Entry& entry : image.entries) {
      if (entry.is_decision && entry.window->start < horizon && !copy->hashes.contains(entry.hash)) {
        add_violation(report, Promise::p3, "the decision for {} was lost with the disk of {} at {}: {} never copied it",
                      analysis.format_window(*entry.window), analysis.get_node_name(master),
                      analysis.format_time(image.taken_at), analysis.get_node_name(peer));
      }
    }
  }
}

}  // namespace

void check_durability(const RunAnalysis& analysis, Report& report) {
  LogImages images = build_log_images(analysis.record);
  for (const auto& [node, node_images] : images) {
    check_restarts(analysis, node, node_images, report);
  }
  check_confirmations(analysis, images, report);
  std::vector<Timestamp> merge_horizons;
  for (const AreaConfig& area : analysis.description.topology.areas) {
    for (const NodeId master : area.masters) {
      check_saved_marks(analysis, master, get_peer_master(area, master), images, report);
      check_disk_losses(analysis, area, master, images, report);
    }
    merge_horizons.push_back(find_merge_horizon(analysis, area, images, analysis.description.ended_at));
  }
  for (const auto& [window, history] : analysis.windows) {
    check_window(analysis, window, history, report);
    if (history.is_in_final_log[0] == history.is_in_final_log[1]) {
      continue;
    }
    ++report.unsaved_decision_count;
    const AreaConfig& area = analysis.get_area(window.zone);
    if (!history.decisions.empty() && window.start < merge_horizons[to_underlying(area.id)]) {
      add_violation(report, Promise::p3, "the decision for {} never reached the log of {}, although both masters ran",
                    analysis.format_window(window),
                    analysis.get_node_name(area.masters[history.is_in_final_log[0] ? 1 : 0]));
    }
  }
}

}  // namespace wabp
