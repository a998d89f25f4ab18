#pragma once

#include "common/wire/frame_decoder.hpp"
#include "common/wire/network_monitor.hpp"
#include "node/master/command_dispatcher.hpp"
#include "node/master/coverage_recorder.hpp"
#include "node/master/dead_station_stage.hpp"
#include "node/master/dry_run_sender.hpp"
#include "node/master/frame_scheduler.hpp"
#include "node/master/gap_detector.hpp"
#include "node/master/load_shedder.hpp"
#include "node/master/order_dispatcher.hpp"
#include "node/master/refusal_coordinator.hpp"
#include "node/master/substation_links.hpp"
#include "node/master/trace_recorder.hpp"
#include "node/master/zone_health_exchange.hpp"

namespace wabp {

/// The state machine of one master. It does not allocate after construction.
class Master final : public Node, private DecisionListener, private FrameEvaluator {
 public:
  /// `config`, `transport` and `log` must outlive the master.
  Master(const MasterConfig& config, const KeyRing& keys, Transport& transport, LogService& log,
         const ClockReading& start);
  Master(const Master&) = delete;
  Master& operator=(const Master&) = delete;

  void on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& clock,
                   NetworkIndex network = 0) override;
  void on_timer(const ClockReading& clock, Timestamp drained_until) override;
  Timestamp get_next_deadline() const override;

  /// Call it before the first event. `page` must outlive the master.
  void attach_watchdog(WatchdogPage& page) { authority_.attach_watchdog(page); }

  OrderResult submit_order(const SignedOrder& signed_order) {
    return order_dispatcher_.submit_order(signed_order, now_);
  }
  void copy_rejection(const RejectedOrderEntry& entry) { order_dispatcher_.copy_rejection(entry, now_); }
  /// Call it before an orderly exit, so that the history has no gap since the last periodic entry.
  void flush_coverage() { coverage_.flush_intervals(); }

  const WorkCounters& get_work_counters() const { return work_; }

  /// Describes the state at the latest event. Allocates only on the first call for each `status`.
  void fill_status(MasterStatus& status) const;

 private:
  void update_clock(const ClockReading& clock);
  void on_dropped_datagram(ByteSpan datagram, Timestamp received_at);
  void dispatch_substation_messages(ByteSpan datagram, const Envelope& envelope, std::size_t link_index);
  void dispatch_peer_messages(ByteSpan datagram, const Envelope& envelope);
  /// Handles the messages that substations and the peer may both send; returns false for any other.
  template <class T>
  bool on_common_message(const Envelope& envelope, const T& message);
  /// A frame is urgent by its flag, or by DecisionEngine::is_urgent().
  bool detect_urgency(NodeId source, const Frame& frame);
  std::size_t evaluate_frame(std::size_t link_index, const Frame& frame, Timestamp received_at) override;
  /// A fault can end within its trip delay, before a stalled substation's `records` of it arrive.
  void report_unpaired_faults(NodeId source, Tick tick, std::span<const TaggedRecord> records, Timestamp received_at);
  void on_forwarded_evidence(const ForwardedEvidence& evidence, Timestamp received_at);
  void discard_records();
  bool on_acknowledgement(const Envelope& envelope, const Acknowledgement& acknowledgement);
  bool on_relay_request(NodeId sender, const RelayRequest& request);
  void process_refusals(Timestamp drained_until);
  void update_durable_time();
  void send_heartbeats(Duration monotonic, Timestamp evaluated_until);
  void process_log();

  void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                   Timestamp evidence_at) override;
  void on_refusal(const Refusal& refusal) override;
  std::optional<TerminalRecord> decode_skipped_record(TerminalId terminal, Tick tick) const override {
    const std::optional<RecordBlock> block = blocks_.find_block(tick, terminal);
    return block ? decode_record(*block) : std::nullopt;
  }

  const MasterConfig& config_;
  NodeId peer_;
  Transport& transport_;
  LogService& log_;
  OverflowMonitor overflows_;
  Endpoint endpoint_;
  TagAuthenticator authenticator_;
  LoadShedder load_shedder_;
  NetworkMonitor networks_{config_.id, config_.area, transport_};
  ClockMonitor clock_monitor_;
  MasterAuthority authority_;
  RelaySender detours_;
  SubstationLinks links_;
  OrderReplicator orders_;
  HealthReportSender notice_sender_{endpoint_};
  RefusalCoordinator refusals_;
  CoverageRecorder coverage_;
  GapDetector gap_detector_{config_.zones, endpoint_};
  FrameScheduler frame_scheduler_;
  FrameDecoder frame_decoder_;
  BlockStore blocks_{config_.zones};
  DecisionEngine engine_;
  TraceRecorder trace_recorder_;
  IdleRecordHistory idle_records_{config_.zones};
  CommandDispatcher dispatcher_;
  OrderDispatcher order_dispatcher_;
  DryRunSender dry_runs_{config_, endpoint_, authority_, links_, engine_, blocks_, orders_, detours_, clock_monitor_};
  ZoneHealthExchange zone_health_{config_, notice_sender_, links_, engine_, dry_runs_};
  DeadStationStage dead_stations_{config_, links_, endpoint_, *this};

  Timestamp now_;
  /// By NetworkIndex.
  std::array<Timestamp, kMaxNetworkCount> last_receive_times_{};
  Timestamp last_received_at_;
  Tick stream_until_;
  Epoch logged_epoch_{};
  /// Every window that starts before this tick has been appended to the log, if it is to be reported.
  Tick reported_until_;
  /// The log's entry count when every window before `checkpoint_time_` had been reported. Once that many are synced,
  /// that time becomes `durable_until_`.
  std::uint64_t checkpoint_entry_count_ = 0;
  Tick checkpoint_time_;
  Tick durable_until_;
  WorkCounters work_;
  std::uint64_t frame_count_ = 0;
};

}  // namespace wabp
