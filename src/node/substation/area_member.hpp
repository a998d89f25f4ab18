#pragma once

#include "common/wire/network_monitor.hpp"
#include "node/substation/dry_run_executor.hpp"
#include "node/substation/frame_sender.hpp"
#include "node/substation/refusal_reporter.hpp"
#include "node/substation/substation_snapshot.hpp"
#include "protocol/orders/audit_copy_receiver.hpp"

namespace wabp {

/// A substation's part in one area: its own area, or one that owns a tie line of the substation.
class AreaMember {
 public:
  /// The ClockMonitor's peers are the masters of each area in turn.
  AreaMember(StationServices& station, std::size_t area_index, Timestamp started_at);
  AreaMember(const AreaMember&) = delete;
  AreaMember& operator=(const AreaMember&) = delete;

  const AreaConfig& get_area() const { return area_; }
  NetworkMonitor& get_networks() { return networks_; }
  std::size_t get_clock_peer_index(NodeId master) const { return 2 * area_index_ + get_master_index(area_, master); }

  void on_master_message(const Envelope& envelope, const Command& command, Timestamp now);
  void on_master_message(const Envelope& envelope, const StagedDecision& staged, Timestamp now);
  void on_master_message(const Envelope& envelope, const MasterHeartbeat& heartbeat, Timestamp now);
  void on_master_message(const Envelope& envelope, const DryRun& run, Timestamp now) {
    dry_run_executor_.on_dry_run(envelope, run, now);
  }
  void on_master_message(const Envelope& envelope, const PathProbe& /*probe*/, Timestamp now) {
    station_.endpoint.send_message(envelope.sender, PathProbe{}, now);
  }
  void on_master_message(const Envelope& envelope, const RecordRequest& request, Timestamp now) {
    frame_sender_.repeat_records(get_master_index(area_, envelope.sender), request, now);
  }
  void on_master_message(const Envelope& envelope, const OrderSync& message, Timestamp now);
  void on_master_message(const Envelope& envelope, const TripTest& test, Timestamp now);
  void on_master_message(const Envelope& envelope, const AuditCopy& copy, Timestamp now);
  bool on_order_query(NodeId sender, const OrderQuery& query, Timestamp now) {
    return order_receiver_.on_query(sender, query, now);
  }
  void replay_order(const SignedOrder& signed_order) { order_receiver_.replay_order(signed_order); }
  void on_authority_message(const Envelope& envelope, const AuthorityMessage& message, Timestamp now);
  void on_dropped_datagram(ByteSpan datagram, DropCause cause, Timestamp received_at);
  void on_records(Tick tick, std::span<const TerminalRecord> records, Timestamp now);
  void process_waiting_commands(Timestamp now) { executor_.process_waiting_commands(now); }
  void on_disturbance(Timestamp now) { authority_.on_disturbance(now); }
  void on_timer(Timestamp now, Timestamp drained_until);
  void on_clock_fault(Timestamp now);
  /// Drops the current epoch, the queued frames and the staged decisions.
  void on_backward_step();
  bool is_streaming(Tick tick) const { return frame_sender_.is_streaming(tick); }
  void send_heartbeats(AlarmSet alarms, Timestamp now);

  Timestamp get_next_deadline() const { return authority_.get_next_deadline(); }
  Tick get_next_send_tick(Tick tick) const {
    return has_waiting_command() || failure_initiator_.has_pending_trip() ? tick + 1ms
                                                                          : frame_sender_.get_next_send_tick(tick);
  }
  void add_status(SubstationStatus& status) const;

  bool has_execution_within(Duration duration, Timestamp now) const;
  bool has_waiting_command() const { return executor_.has_waiting_command(); }
  bool has_unconfirmed_suspect() const { return refusal_reporter_.has_unconfirmed_suspect(); }
  Epoch get_highest_epoch() const { return authority_.get_highest_epoch(); }
  void add_to_snapshot(SubstationSnapshot& snapshot);
  void restore_snapshot(const SubstationSnapshot& snapshot);

 private:
  StationServices& station_;
  std::size_t area_index_;
  const AreaConfig& area_;
  std::vector<LocalZone> zones_;
  std::vector<AlternateHashes> alternate_hashes_ = list_alternate_hashes(zones_);
  std::size_t next_alternate_index_ = 0;
  SubstationAuthority authority_;
  OrderReceiver order_receiver_;
  FailureInitiator failure_initiator_{station_, zones_, order_receiver_};
  CommandExecutor executor_;
  DryRunExecutor dry_run_executor_{station_, area_, zones_, executor_, order_receiver_};
  CoverageReporter coverage_reporter_;
  RefusalReporter refusal_reporter_;
  FrameSender frame_sender_;
  AuditCopyReceiver audit_copy_receiver_{area_.id, station_.log, station_.endpoint};
  NetworkMonitor networks_{station_.config.id, area_, station_.endpoint.get_transport()};
  /// A replacement process raises Alarm::no_holder only after this monotonic time.
  Duration heartbeat_expected_by_ = kDistantPast;
};

}  // namespace wabp
