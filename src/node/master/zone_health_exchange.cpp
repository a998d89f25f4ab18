#include "node/master/zone_health_exchange.hpp"

namespace wabp {
namespace {

/// Two intervals of the refusal notices, which carry the pages.
constexpr Duration kMinHealthPageSpacing = 10ms;
constexpr std::size_t kHealthPageSize = decltype(ZoneHealthReport::verdicts)::static_capacity;

}  // namespace

Timestamp HealthReportSender::send_message(NodeId destination, const Message& message, Timestamp now) {
  if (const auto* notice = std::get_if<RefusalNotice>(&message); notice != nullptr && pending_report) {
    std::array<std::uint8_t, kMaxDatagramSize - kHeaderSize - kMacSize> buffer;
    Encoder encoder(buffer);
    encoder.write_with_type_code(*notice);
    encoder.write_with_type_code(*pending_report);
    if (encoder.is_valid()) {
      pending_report.reset();
      return endpoint_.send_payload(destination, encoder.get_bytes(), TrafficClass::urgent, now);
    }
  }
  return endpoint_.send_message(destination, message, now);
}

ZoneHealthExchange::ZoneHealthExchange(const MasterConfig& config, HealthReportSender& sender,
                                       const SubstationLinks& links, const DecisionEngine& engine,
                                       const DryRunSender& dry_runs)
    : config_(config),
      sender_(sender),
      links_(links),
      engine_(engine),
      dry_runs_(dry_runs),
      received_pages_(config.zones.size() / kHealthPageSize + 1),
      report_interval_(std::max(kHeartbeatInterval, kMinHealthPageSpacing * std::ssize(received_pages_))) {
  constexpr std::uint64_t kFnvPrime = 0x100'0000'01B3;
  for (const ZoneConfig& zone : config.zones) {
    zone_list_digest_ = (zone_list_digest_ ^ (std::uint64_t{to_underlying(zone.id)} + 1)) * kFnvPrime;
  }
}

DryRunVerdict ZoneHealthExchange::judge_zone(std::size_t zone_index, Timestamp now) const {
  const ZoneConfig& zone = config_.zones[zone_index];
  const auto has_small_mtu = [this](const ZoneTerminal& member) {
    return links_.has_small_path_mtu(member.substation);
  };
  if (engine_.get_zone_impairment(zone_index, now) ||
      std::ranges::any_of(zone.dead_station ? zone.breakers : zone.terminals, has_small_mtu)) {
    return {Verdict::incomplete_evidence};
  }
  return dry_runs_.get_zone_verdict(zone_index, now);
}

void ZoneHealthExchange::on_timer(const ClockReading& clock) {
  if (clock.monotonic < next_send_at_) {
    return;
  }
  next_send_at_ = clock.monotonic + report_interval_ / std::ssize(received_pages_);
  if (!sender_.pending_report) {
    page_index_ = static_cast<std::uint16_t>((page_index_ + 1U) % received_pages_.size());
  }
  ZoneHealthReport& report = sender_.pending_report.emplace(ZoneHealthReport{zone_list_digest_, page_index_});
  const std::size_t first_index = report.page_index * kHealthPageSize;
  for (std::size_t index = first_index; index < std::min(first_index + kHealthPageSize, config_.zones.size());
       ++index) {
    report.verdicts.push_back(judge_zone(index, clock.time).verdict);
  }
}

void ZoneHealthExchange::on_report(const Envelope& envelope, const ZoneHealthReport& report) {
  if (report.zone_list_digest == zone_list_digest_ && report.page_index < received_pages_.size()) {
    received_pages_[report.page_index] = {report, envelope.sent_at};
  }
}

void ZoneHealthExchange::fill_status(MasterStatus& status) const {
  // A report outlasts the loss of the next two.
  const Duration lifetime = report_interval_ * 7 / 2;
  status.peer_verdicts.assign(config_.zones.size(), {});
  for (std::size_t index = 0; index < config_.zones.size(); ++index) {
    const auto& [report, sent_at] = received_pages_[index / kHealthPageSize];
    if (index % kHealthPageSize < report.verdicts.size() && std::chrono::abs(status.time - sent_at) < lifetime) {
      status.peer_verdicts[index] = {report.verdicts[index % kHealthPageSize]};
    }
  }
}

}  // namespace wabp
