#include "testbed/launcher/host_connections.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <random>

#include "platform/runtime/clock.hpp"
#include "testbed/launcher/host_layout.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxNamedHosts = 10;
/// At the end of a run, a host that has been disconnected for this long counts as lost.
constexpr Duration kReconnectTimeout = 3s;

std::uint64_t draw_run_id() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

}  // namespace

HostConnections::HostConnections(const RunSetup& setup, ControlChannel local_agent, ReportHandler handle_report)
    : setup_(setup),
      fingerprint_(setup.compute_fingerprint()),
      handle_report_(std::move(handle_report)),
      record_{.run_id = draw_run_id(), .hosts = make_host_entries(setup.plan, setup.placement)},
      links_(setup.placement.hosts.size()),
      request_histories_(links_.size()) {
  const ChannelServer::ChannelId local_id = server_.add_channel(std::move(local_agent));
  links_[setup.host_index] = {.phase = Phase::joined, .channel_id = local_id};
  host_indices_[local_id] = setup.host_index;
  if (setup.is_distributed()) {
    server_.listen_on(setup.placement.get_bind_address(setup.get_host().address));
  }
}

void HostConnections::process_events(Duration timeout) {
  pollfd entry = server_.make_poll_entry();
  wait_for_events({&entry, 1}, timeout);
  if (entry.revents != 0) {
    server_.process_events(std::bind_front(&HostConnections::handle_channel, this));
  }
}

void HostConnections::handle_channel(ChannelServer::ChannelId id, ControlChannel& channel) {
  channel.receive_messages<HostReport>([&](const HostReport& report) {
    if (const auto entry = host_indices_.find(id); entry != host_indices_.end()) {
      ++links_[entry->second].received_report_count;
      handle_host_report(entry->second, report);
    } else if (const auto* request = std::get_if<JoinRequest>(&report)) {
      handle_join(id, channel, *request);
    }
  });
  if (channel.is_closed() && host_indices_.contains(id)) {
    handle_disconnection(host_indices_.extract(id).mapped());
  }
}

std::optional<AbortRun> HostConnections::find_join_error(const JoinRequest& request, std::size_t host_index) const {
  const auto make_error = [&](std::string_view reason, bool is_temporary = false) {
    return AbortRun{fmt::format("host \"{}\" was refused: {}", request.host_name, reason), true, is_temporary};
  };
  if (request.protocol_version != kControlProtocolVersion || request.fingerprint != fingerprint_ ||
      host_index == links_.size()) {
    return make_error("its scenario, hosts file, delay mode or wabp version differs from the coordinator's");
  }
  const HostLink& link = links_[host_index];
  if (link.id == request.link_id) {
    return std::nullopt;
  }
  if (request.run_id) {
    return make_error("it belongs to an earlier run, or another process has since joined under its name");
  }
  if (link.phase == Phase::finished || link.channel_id) {
    return make_error("it has already joined the run", link.phase != Phase::finished);
  }
  return std::nullopt;
}

void HostConnections::handle_join(ChannelServer::ChannelId id, ControlChannel& channel, const JoinRequest& request) {
  const std::vector<Host>& hosts = setup_.placement.hosts;
  const std::size_t host_index = std::ranges::find(hosts, request.host_name, &Host::name) - hosts.begin();
  if (const std::optional<AbortRun> error = find_join_error(request, host_index)) {
    if (!error->is_temporary) {
      fmt::print(stderr, "{}\n", error->reason);
    }
    channel.send_message(HostRequest{*error});
    return;
  }
  HostLink& link = links_[host_index];
  if (link.channel_id) {
    host_indices_.erase(*link.channel_id);
    server_.remove_channel(*link.channel_id);
  }
  if (link.id != request.link_id) {
    link = {.phase = Phase::joined, .id = request.link_id};
  }
  link.channel_id = id;
  host_indices_[id] = host_index;
  channel.send_message(HostRequest{JoinAccepted{*record_.run_id, link.received_report_count}});
  for (std::size_t index = request.received_request_count; index < link.requests.size(); ++index) {
    channel.send_message(link.requests[index]);
  }
  if (link.phase == Phase::clock_measured && are_sessions_enabled_) {
    begin_session(host_index);
  }
}

void HostConnections::handle_host_report(std::size_t host_index, const HostReport& report) {
  HostLink& link = links_[host_index];
  if (const auto* clock = std::get_if<ClockMeasurement>(&report)) {
    handle_clock_measurement(host_index, *clock);
  } else if (const auto* failure = std::get_if<HostFailure>(&report)) {
    record_failure(host_index, failure->reason);
  } else if (std::holds_alternative<HostFinished>(report) && link.phase == Phase::running) {
    link.phase = Phase::finished;
    record_.hosts[host_index].sessions.back().has_finished = true;
  } else {
    handle_report_(report);
  }
}

void HostConnections::handle_clock_measurement(std::size_t host_index, const ClockMeasurement& clock) {
  HostLink& link = links_[host_index];
  if (link.phase != Phase::joined) {
    return;
  }
  if (clock.offset > kMaxClockError) {
    const std::string reason = fmt::format(
        "the clock of host \"{}\" differs from the coordinator's by {:.3f} ms; expected at most {} ms. The run goes on "
        "without that host; synchronize it with chrony, and start it again",
        record_.hosts[host_index].name, to_milliseconds(clock.offset), to_milliseconds(kMaxClockError));
    fmt::print(stderr, "Warning: {}\n", reason);
    link.phase = Phase::clock_refused;
    send_over_link(link, AbortRun{reason});
    return;
  }
  link.phase = Phase::clock_measured;
  link.clock_offset = clock.offset;
  record_.hosts[host_index].clock_error = clock.error_bound;
  if (are_sessions_enabled_) {
    begin_session(host_index);
  }
}

void HostConnections::handle_disconnection(std::size_t host_index) {
  HostLink& link = links_[host_index];
  link.channel_id.reset();
  link.disconnected_at = read_monotonic_time();
  if (host_index == setup_.host_index) {
    record_failure(host_index, "the connection was lost");
  } else if (link.phase == Phase::running) {
    fmt::print(stderr, "Host \"{}\" is disconnected; the run goes on\n", record_.hosts[host_index].name);
  }
}

void HostConnections::record_failure(std::size_t host_index, const std::string& reason) {
  if (const Phase phase = std::exchange(links_[host_index].phase, Phase::finished); phase != Phase::finished) {
    failures_.push_back(fmt::format("host \"{}\": {}", record_.hosts[host_index].name, reason));
  }
}

void HostConnections::begin_sessions() {
  are_sessions_enabled_ = true;
  for (std::size_t host_index = 0; host_index < links_.size(); ++host_index) {
    if (get_clock_offset(host_index)) {
      begin_session(host_index);
    }
  }
}

void HostConnections::begin_session(std::size_t host_index) {
  HostLink& link = links_[host_index];
  std::vector<HostSession>& sessions = record_.hosts[host_index].sessions;
  link.phase = Phase::running;
  send_over_link(link, BeginSession{*record_.run_id, static_cast<std::uint32_t>(sessions.size())});
  sessions.push_back({.started_at = read_system_time(), .is_late = is_startup_over_});
  for (const HostRequest& request : request_histories_[host_index]) {
    send_over_link(link, request);
  }
  send_over_link(link, StartDaemons{});
  if (is_startup_over_) {
    fmt::print(stderr, "Host \"{}\" has joined\n", record_.hosts[host_index].name);
  }
}

void HostConnections::send_over_link(HostLink& link, const HostRequest& request) {
  link.requests.push_back(request);
  if (ControlChannel* channel = link.channel_id ? server_.find_channel(*link.channel_id) : nullptr) {
    channel->send_message(request);
  }
}

void HostConnections::send_request(std::size_t host_index, const HostRequest& request) {
  request_histories_[host_index].push_back(request);
  if (links_[host_index].phase >= Phase::running || std::holds_alternative<AbortRun>(request)) {
    send_over_link(links_[host_index], request);
  }
}

void HostConnections::broadcast_request(const HostRequest& request) {
  for (std::size_t host_index = 0; host_index < links_.size(); ++host_index) {
    send_request(host_index, request);
  }
}

bool HostConnections::have_all_joined() const {
  return std::ranges::all_of(links_, [](const HostLink& link) {
    return link.phase == Phase::clock_refused || (link.phase >= Phase::clock_measured && link.channel_id);
  });
}

std::optional<Duration> HostConnections::get_clock_offset(std::size_t host_index) const {
  const HostLink& link = links_[host_index];
  return link.phase >= Phase::clock_measured && link.channel_id ? std::optional(link.clock_offset) : std::nullopt;
}

bool HostConnections::is_running(std::size_t host_index) const {
  return links_[host_index].phase == Phase::running && links_[host_index].channel_id;
}

bool HostConnections::is_finishing(std::size_t host_index) const {
  const HostLink& link = links_[host_index];
  return link.phase == Phase::running &&
         (link.channel_id || read_monotonic_time() < link.disconnected_at + kReconnectTimeout);
}

std::string HostConnections::describe_hosts(const std::function<bool(std::size_t)>& predicate) const {
  std::vector<std::string_view> names;
  for (std::size_t host_index = 0; host_index < links_.size(); ++host_index) {
    if (predicate(host_index)) {
      names.push_back(record_.hosts[host_index].name);
    }
  }
  return names.empty() ? ""
                       : fmt::format("{} of {} hosts ({}{})", names.size(), links_.size(),
                                     fmt::join(std::span(names).first(std::min(names.size(), kMaxNamedHosts)), ", "),
                                     names.size() > kMaxNamedHosts ? ", ..." : "");
}

}  // namespace wabp
