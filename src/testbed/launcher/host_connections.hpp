#pragma once

#include <functional>
#include <list>

#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// In the order in which a host passes through them.
enum class HostPhase : std::uint8_t { absent, joined, clock_measured, finished, failed };

/// The coordinator's channels to the agents of all hosts, including its own.
class HostConnections {
 public:
  /// Takes the reports that concern the scenario: ActivityReport and TriggerFiring.
  using ReportHandler = std::function<void(const HostReport&)>;

  /// `setup` must outlive the object.
  HostConnections(const RunSetup& setup, ControlChannel local_agent, ReportHandler handle_report);

  void append_poll_entries(std::vector<pollfd>& entries) const;
  /// `entries` starts with the polled result of append_poll_entries().
  void process_events(std::span<const pollfd> entries);

  void send_request(std::size_t host_index, const HostRequest& request);
  void broadcast_request(const HostRequest& request);

  bool have_all_reached(HostPhase phase) const;
  /// Returns a phrase that names the hosts that have not reached `phase`.
  std::string describe_hosts_before(HostPhase phase) const;
  const std::vector<std::string>& get_failures() const { return failures_; }

  /// Returns the largest measured offset of any host's clock, and that host's name.
  std::pair<Duration, std::string> get_largest_clock_error() const { return largest_clock_error_; }

 private:
  struct Connection {
    ControlChannel channel;
    /// Absent until the host has joined.
    std::optional<std::size_t> host_index;
  };

  void handle_join(Connection& connection, const JoinRequest& request);
  void handle_host_report(std::size_t host_index, const HostReport& report);
  void record_failure(std::size_t host_index, const std::string& reason);

  const RunSetup& setup_;
  std::uint64_t fingerprint_;
  ReportHandler handle_report_;
  std::optional<ControlListener> listener_;
  std::list<Connection> connections_;
  /// Both are indexed by host.
  std::vector<HostPhase> phases_;
  std::vector<ControlChannel*> channels_;
  std::pair<Duration, std::string> largest_clock_error_;
  std::vector<std::string> failures_;
};

}  // namespace wabp
