#pragma once

#include <functional>

#include "testbed/launcher/control_messages.hpp"
#include "testbed/launcher/run_setup.hpp"
#include "testbed/process/channel_server.hpp"

namespace wabp {

/// The coordinator's side of the links to the agents of all hosts, including its own. A host may be absent, lose its
/// connection and resume it, or die and join again in a new session.
class HostConnections {
 public:
  /// Takes the reports that concern the scenario.
  using ReportHandler = std::function<void(const HostReport&)>;

  /// `setup` must outlive the object.
  HostConnections(const RunSetup& setup, ControlChannel local_agent, ReportHandler handle_report);

  /// Waits for at most `timeout`, and handles what has arrived.
  void process_events(Duration timeout);

  /// A host receives all its requests in each of its sessions, so that a new one can restore their effects.
  void send_request(std::size_t host_index, const HostRequest& request);
  void broadcast_request(const HostRequest& request);

  /// From now on, begins a session on each host as soon as its clock is known to be correct.
  void begin_sessions();
  /// The run does not wait for the sessions that begin after this call.
  void end_startup() { is_startup_over_ = true; }

  /// Returns whether each host has either a correct clock or was refused for a wrong one.
  bool have_all_joined() const;
  /// Returns the measured offset of a host's clock, or nullopt unless the host is connected and its clock is correct.
  std::optional<Duration> get_clock_offset(std::size_t host_index) const;
  /// Returns whether the host has a session and is connected.
  bool is_running(std::size_t host_index) const;
  /// Returns whether the host has an unfinished session, and was connected a short time ago.
  bool is_finishing(std::size_t host_index) const;
  /// Returns a phrase that names the hosts for which `predicate` holds; empty if there are none.
  std::string describe_hosts(const std::function<bool(std::size_t host_index)>& predicate) const;

  /// The errors of the testbed's own processes. A lost host is none, unless it is the coordinator's.
  const std::vector<std::string>& get_failures() const { return failures_; }
  const HostFailureRecord& get_record() const { return record_; }

 private:
  /// In the order in which a link passes through them.
  enum class Phase : std::uint8_t { absent, joined, clock_refused, clock_measured, running, finished };

  /// One `wabp run` process of a host.
  struct HostLink {
    Phase phase = Phase::absent;
    std::uint64_t id = 0;
    std::optional<ChannelServer::ChannelId> channel_id;
    Duration disconnected_at{};
    Duration clock_offset{};
    /// Every request so far.
    std::vector<HostRequest> requests;
    std::uint64_t received_report_count = 0;
  };

  void handle_channel(ChannelServer::ChannelId id, ControlChannel& channel);
  std::optional<AbortRun> find_join_error(const JoinRequest& request, std::size_t host_index) const;
  void handle_join(ChannelServer::ChannelId id, ControlChannel& channel, const JoinRequest& request);
  void handle_host_report(std::size_t host_index, const HostReport& report);
  void handle_clock_measurement(std::size_t host_index, const ClockMeasurement& clock);
  void handle_disconnection(std::size_t host_index);
  void begin_session(std::size_t host_index);
  void send_over_link(HostLink& link, const HostRequest& request);
  void record_failure(std::size_t host_index, const std::string& reason);

  const RunSetup& setup_;
  std::uint64_t fingerprint_;
  ReportHandler handle_report_;
  ChannelServer server_;
  std::map<ChannelServer::ChannelId, std::size_t> host_indices_;
  HostFailureRecord record_;
  /// Both are indexed by host.
  std::vector<HostLink> links_;
  std::vector<std::vector<HostRequest>> request_histories_;
  bool are_sessions_enabled_ = false;
  bool is_startup_over_ = false;
  std::vector<std::string> failures_;
};

}  // namespace wabp
