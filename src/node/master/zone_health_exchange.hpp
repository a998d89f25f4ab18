#pragma once

#include "node/master/dry_run_sender.hpp"

namespace wabp {

/// Adds a pending report to the next RefusalNotice whose datagram has room for it, which saves a send.
class HealthReportSender final : public MessageSender {
 public:
  explicit HealthReportSender(Endpoint& endpoint) : endpoint_(endpoint) {}

  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override;

  std::optional<ZoneHealthReport> pending_report;

 private:
  Endpoint& endpoint_;
};

/// Tells the peer which zones this master sees ready to trip, and keeps what the peer reports. A zone trips through
/// either master's paths, so neither can judge it alone.
class ZoneHealthExchange {
 public:
  ZoneHealthExchange(const MasterConfig& config, HealthReportSender& sender, const SubstationLinks& links,
                     const DecisionEngine& engine, const DryRunSender& dry_runs);

  /// Passes one page of zones to the sender if it is due.
  void on_timer(const ClockReading& clock);
  void on_report(const Envelope& envelope, const ZoneHealthReport& report);
  /// Sets MasterStatus::peer_verdicts.
  void fill_status(MasterStatus& status) const;

 private:
  struct ReceivedPage {
    ZoneHealthReport report;
    Timestamp sent_at;
  };

  DryRunVerdict judge_zone(std::size_t zone_index, Timestamp now) const;

  const MasterConfig& config_;
  HealthReportSender& sender_;
  const SubstationLinks& links_;
  const DecisionEngine& engine_;
  const DryRunSender& dry_runs_;
  std::uint64_t zone_list_digest_ = 0;
  std::vector<ReceivedPage> received_pages_;
  /// Each page is sent once in this time.
  Duration report_interval_;
  std::uint16_t page_index_ = 0;
  /// Monotonic.
  Duration next_send_at_ = Duration::min();
};

}  // namespace wabp
