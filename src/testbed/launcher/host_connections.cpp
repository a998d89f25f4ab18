#include "testbed/launcher/host_connections.hpp"

#include <fmt/format.h>
#include <algorithm>

namespace wabp {
namespace {

constexpr std::size_t kMaxNamedHosts = 10;

}  // namespace

HostConnections::HostConnections(const RunSetup& setup, ControlChannel local_agent, ReportHandler handle_report)
    : setup_(setup),
      fingerprint_(setup.compute_fingerprint()),
      handle_report_(std::move(handle_report)),
      phases_(setup.placement.hosts.size(), HostPhase::absent),
      channels_(setup.placement.hosts.size()) {
  connections_.push_back({std::move(local_agent)});
  if (setup.is_distributed()) {
    listener_.emplace(setup.placement.get_bind_address(setup.get_host().address));
  }
}

void HostConnections::append_poll_entries(std::vector<pollfd>& entries) const {
  for (const Connection& connection : connections_) {
    entries.push_back(connection.channel.make_poll_entry());
  }
}

void HostConnections::process_events(std::span<const pollfd> entries) {
  auto entry = entries.begin();
  for (Connection& connection : connections_) {
    if (entry++->revents == 0) {
      continue;
    }
    connection.channel.receive_messages<HostReport>([&](const HostReport& report) {
      if (connection.host_index) {
        handle_host_report(*connection.host_index, report);
      } else if (const auto* request = std::get_if<JoinRequest>(&report)) {
        handle_join(connection, *request);
      }
    });
    if (connection.channel.is_closed() && connection.host_index) {
      record_failure(*connection.host_index, "the connection was lost");
    }
  }
  connections_.remove_if([](const Connection& item) { return item.channel.is_closed() && !item.host_index; });
  if (listener_ && have_all_reached(HostPhase::joined)) {
    listener_.reset();
  }
  while (std::optional<ControlChannel> channel = listener_ ? listener_->accept_channel() : std::nullopt) {
    connections_.push_back({std::move(*channel)});
  }
}

void HostConnections::handle_join(Connection& connection, const JoinRequest& request) {
  const std::vector<Host>& hosts = setup_.placement.hosts;
  const std::size_t host_index = std::ranges::find(hosts, request.host_name, &Host::name) - hosts.begin();
  const bool is_compatible = request.protocol_version == kControlProtocolVersion && request.fingerprint == fingerprint_;
  if (!is_compatible || host_index == hosts.size() || phases_[host_index] != HostPhase::absent) {
    const std::string reason =
        fmt::format("host \"{}\" was refused: {}", request.host_name,
                    is_compatible && host_index < hosts.size()
                        ? "it has already joined the run"
                        : "its scenario, hosts file or wabp version differs from the coordinator's");
    fmt::print(stderr, "{}\n", reason);
    connection.channel.send_message(HostRequest{AbortRun{reason, true}});
    return;
  }
  connection.host_index = host_index;
  channels_[host_index] = &connection.channel;
  phases_[host_index] = HostPhase::joined;
  send_request(host_index, JoinAccepted{});
}

void HostConnections::handle_host_report(std::size_t host_index, const HostReport& report) {
  if (const auto* clock = std::get_if<ClockMeasurement>(&report)) {
    phases_[host_index] = HostPhase::clock_measured;
    largest_clock_error_ = std::max(largest_clock_error_, {clock->offset, setup_.placement.hosts[host_index].name});
  } else if (const auto* failure = std::get_if<HostFailure>(&report)) {
    record_failure(host_index, failure->reason);
  } else if (std::holds_alternative<HostFinished>(report)) {
    phases_[host_index] = HostPhase::finished;
  } else {
    handle_report_(report);
  }
}

void HostConnections::record_failure(std::size_t host_index, const std::string& reason) {
  if (phases_[host_index] < HostPhase::finished) {
    phases_[host_index] = HostPhase::failed;
    failures_.push_back(fmt::format("host \"{}\": {}", setup_.placement.hosts[host_index].name, reason));
  }
}

void HostConnections::send_request(std::size_t host_index, const HostRequest& request) {
  if (channels_[host_index] != nullptr) {
    channels_[host_index]->send_message(request);
  }
}

void HostConnections::broadcast_request(const HostRequest& request) {
  for (std::size_t host_index = 0; host_index < channels_.size(); ++host_index) {
    send_request(host_index, request);
  }
}

bool HostConnections::have_all_reached(HostPhase phase) const { return std::ranges::min(phases_) >= phase; }

std::string HostConnections::describe_hosts_before(HostPhase phase) const {
  std::vector<std::string> names;
  for (std::size_t host_index = 0; host_index < phases_.size(); ++host_index) {
    if (phases_[host_index] < phase) {
      names.push_back(setup_.placement.hosts[host_index].name);
    }
  }
  return fmt::format("{} of {} hosts ({}{})", names.size(), phases_.size(),
                     fmt::join(std::span(names).first(std::min(names.size(), kMaxNamedHosts)), ", "),
                     names.size() > kMaxNamedHosts ? ", ..." : "");
}

}  // namespace wabp
