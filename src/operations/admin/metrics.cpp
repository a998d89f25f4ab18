#include "operations/admin/metrics.hpp"

#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

namespace wabp {
namespace {

using Labels = std::vector<std::pair<const char*, std::string>>;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

std::string format_labels(const Labels& labels) {
  std::string text;
  for (auto [name, value] : labels) {
    boost::replace_all(value, "\\", R"(\\)");
    boost::replace_all(value, "\"", R"(\")");
    boost::replace_all(value, "\n", R"(\n)");
    text += fmt::format(R"(,{}="{}")", name, value);
  }
  return text;
}

/// Formats the metrics of one node, each with the labels `node` and `area`. prometheus-cpp is not used because it would
/// load the shared C++ runtime into substations; see journal/substation-memory.md.
class MetricSet {
 public:
  MetricSet(const std::string& node, AreaId area)
      : common_labels_(format_labels({{"node", node}, {"area", std::to_string(to_underlying(area))}}).substr(1)) {}

  /// Starts a family, which is a counter if `name` ends in "_total" and otherwise has `type`.
  MetricSet& add_family(const std::string& name, const char* help, const char* type = "gauge") {
    family_ = "wabp_" + name;
    text_ +=
        fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family_, help, name.ends_with("_total") ? "counter" : type);
    return *this;
  }

  template <class Number>
  void add_value(Number value, const Labels& labels = {}, std::string_view suffix = "") {
    text_ += fmt::format("{}{}{{{}{}}} {}\n", family_, suffix, common_labels_, format_labels(labels),
                         static_cast<double>(value));
  }

  template <class Enum, std::size_t Size>
  void add_counts(const char* label, const std::array<std::uint64_t, Size>& counts) {
    for (std::size_t index = 0; index < Size; ++index) {
      add_value(counts[index], {{label, std::string(get_name(static_cast<Enum>(index)))}});
    }
  }

  void add_latency_histogram(const OutcomeCounters& counters) {
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < counters.latency_counts.size(); ++index) {
      count += counters.latency_counts[index];
      const bool is_bounded = index < kLatencyBucketBounds.size();
      add_value(count, {{"le", is_bounded ? fmt::to_string(to_seconds(kLatencyBucketBounds[index])) : "+Inf"}},
                "_bucket");
    }
    add_value(to_seconds(counters.latency_sum), {}, "_sum");
    add_value(count, {}, "_count");
  }

  HttpResponse make_response() const {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = text_};
  }

 private:
  std::string common_labels_;
  std::string family_;
  std::string text_;
};

template <class Status>
void add_node_metrics(MetricSet& metrics, const Status& status, Epoch epoch) {
  metrics.add_family("build_info", "The running release.").add_value(1, {{"version", WABP_VERSION}});
  metrics.add_family("alarm", "1 while the alarm is raised.");
  for_each_enumerator<Alarm>([&](Alarm alarm) {
    metrics.add_value(status.alarms.contains(alarm), {{"alarm", std::string(get_name(alarm))}});
  });
  metrics.add_family("epoch", "Highest epoch known to have started.").add_value(to_underlying(epoch));
  const TrafficCounters& traffic = status.traffic;
  metrics.add_family("datagrams_sent_total", "Datagrams sent.").add_value(traffic.sent_datagrams);
  metrics.add_family("send_failures_total", "Sends that the kernel refused, retries included.")
      .add_value(traffic.send_failures.failed_sends);
  metrics.add_family("datagrams_abandoned_total", "Datagrams that no retry could send.")
      .add_value(traffic.send_failures.abandoned_datagrams);
  metrics.add_family("messages_unsendable_total", "Messages that exceeded a datagram, or had no key for their peer.")
      .add_value(traffic.unsendable_messages);
  metrics.add_family("datagrams_accepted_total", "Datagrams accepted.").add_value(traffic.accepted_datagrams);
  metrics.add_family("datagrams_dropped_total", "Datagrams and messages dropped.")
      .add_counts<DropCause>("cause", traffic.drops);
  metrics.add_family("capacity_overflows_total", "Items that did not fit a fixed capacity.")
      .add_counts<Capacity>("capacity", status.overflows);
  const auto add_socket_values = [&](const char* name, const char* help, auto member) {
    metrics.add_family(name, help);
    for (std::size_t network = 0; network < traffic.sockets.size(); ++network) {
      metrics.add_value(traffic.sockets[network].*member, {{"network", network == 0 ? "a" : "b"}});
    }
  };
  add_socket_values("kernel_dropped_datagrams_total", "Datagrams that found the receive buffer full.",
                    &SocketCounters::kernel_drops);
  add_socket_values("receive_buffer_bytes", "Size that the kernel granted.", &SocketCounters::receive_buffer_size);
  const LogStatus& log = status.log;
  metrics.add_family("log_decisions", "Distinct decisions in the log.").add_value(log.decision_count);
  metrics.add_family("log_unsynced_entries", "Entries that wait for the disk.")
      .add_value(log.appended_count - log.synced_count);
  metrics.add_family("log_dropped_entries_total", "Entries lost to a full queue.").add_value(log.dropped_count);
  metrics.add_family("disk_free_bytes", "Space left for the node in the file system of its data directory.");
  if (log.free_disk_bytes >= 0) {
    metrics.add_value(log.free_disk_bytes);
  }
}

void add_substation_links(MetricSet& metrics, const AreaCatalog& catalog, const MasterStatus& status) {
  metrics.add_family("substation_reachable", "1 while the substation's frames arrive.");
  for (const SubstationLinkStatus& link : status.substations) {
    metrics.add_value(link.is_reachable, {{"substation", catalog.get_node_name(link.substation)}});
  }
  metrics.add_family("substation_path_delay_seconds", "Recent minimum one-way delay from the substation.");
  for (const SubstationLinkStatus& link : status.substations) {
    if (link.path_delay) {
      metrics.add_value(to_seconds(*link.path_delay), {{"substation", catalog.get_node_name(link.substation)}});
    }
  }
  metrics.add_family("substation_alarm", "Present while a reachable substation reports the alarm.");
  for (const SubstationLinkStatus& link : status.substations) {
    for_each_enumerator<Alarm>([&](Alarm alarm) {
      if (link.is_reachable && link.alarms.contains(alarm)) {
        metrics.add_value(
            1, {{"substation", catalog.get_node_name(link.substation)}, {"alarm", std::string(get_name(alarm))}});
      }
    });
  }
}

}  // namespace

HttpResponse make_metrics_response(const AreaCatalog& catalog, const MasterStatus& status) {
  MetricSet metrics(catalog.get_node_name(catalog.get_master().id), catalog.get_area().id);
  const MasterAuthorityStatus& authority = status.authority;
  add_node_metrics(metrics, status, authority.epoch);
  metrics.add_family("holds_authority", "1 while this master is the holder.").add_value(authority.holds_authority);
  metrics.add_family("fit", "1 while this master could hold authority.").add_value(authority.is_healthy);
  metrics.add_family("lease_seconds", "The grant margin that this master has or would have as the holder.")
      .add_value(std::chrono::duration<double>(authority.lease.grant_margin).count());
  metrics.add_family("host_loss_on_time", "1 if that lease lets the peer meet the deadline after this host's loss.")
      .add_value(authority.lease.is_host_loss_on_time);
  metrics.add_family("witnesses", "Appointed witnesses.").add_value(authority.witnesses.size());
  metrics.add_family("witnesses_reachable", "Witnesses that answer.")
      .add_value(
          std::count_if(authority.witnesses.begin(), authority.witnesses.end(), std::mem_fn(&WitnessStatus::is_heard)));
  const std::vector<UnprotectedZone> zones = find_unprotected_zones(catalog.get_master(), status);
  metrics.add_family("unprotected_zones", "Zones that would not trip.").add_value(zones.size());
  metrics.add_family("unhealthy_zones", "Zones that would not trip even without blocks and shadow mode.")
      .add_value(std::ranges::count_if(zones, [](const UnprotectedZone& zone) { return zone.health != kHealthy; }));
  metrics.add_family("inhibited_zones", "Zones under a block or shadow mode.")
      .add_value(std::ranges::count_if(zones, [](const UnprotectedZone& zone) { return zone.inhibition.has_value(); }));
  metrics.add_family("frames_total", "Frames received.").add_value(status.frame_count);
  metrics.add_family("skipped_records_total", "Records not evaluated because this master was behind.")
      .add_value(status.work.skipped_record_count);
  metrics.add_family("decisions_total", "Decisions made.").add_value(status.outcomes.decision_count);
  metrics.add_family("refusals_total", "Windows refused.").add_value(status.refusal_count);
  metrics.add_family("outcomes_total", "Outcomes of this master's decisions.")
      .add_counts<Outcome>("outcome", status.outcomes.outcome_counts);
  metrics.add_family("decision_latency_seconds", "Last required frame to last execution, if on time.", "histogram")
      .add_latency_histogram(status.outcomes);
  metrics.add_family("unsaved_decisions", "Decisions that the peer has not confirmed.")
      .add_value(status.log.unsaved_decision_count);
  metrics.add_family("log_conflicts", "Logged windows with differing breaker sets.")
      .add_value(status.log.conflict_count);
  metrics.add_family("duplicate_node", "Present while two processes run as the named node.");
  if (status.duplicate_node) {
    metrics.add_value(1, {{"duplicate", catalog.get_node_name(*status.duplicate_node)}});
  }
  add_substation_links(metrics, catalog, status);
  return metrics.make_response();
}

HttpResponse make_metrics_response(const SubstationConfig& config, const SubstationStatus& status) {
  MetricSet metrics(config.name, config.areas.front().id);
  add_node_metrics(metrics, status, status.epoch);
  metrics.add_family("is_witness", "1 while this substation is a witness.").add_value(status.is_witness);
  metrics.add_family("commands_total", "Commands judged.").add_counts<Verdict>("verdict", status.verdict_counts);
  return metrics.make_response();
}

}  // namespace wabp
