#include "protocol/authority/epoch_lead.hpp"

#include <boost/range/join.hpp>
#include <utility>

#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

/// Each rise ends the leader term. A lead is whole seconds, so one faulty substation can do that only twice.
constexpr Duration kMaxSingleReportLead = 2s;

}  // namespace

EpochLead::EpochLead(const AreaConfig& area) : area_(area) {
  for (const NodeId node : boost::join(area.masters, boost::join(area.substations, area.tie_substations))) {
    reports_.try_emplace(node);
  }
}

void EpochLead::on_report(NodeId sender, const EpochKnowledge& knowledge) {
  if (const auto report = reports_.find(sender); report != reports_.end()) {
    report->second = {std::max(report->second.highest_epoch, knowledge.highest_epoch),
                      std::max(report->second.lead, knowledge.lead)};
  }
}

Duration EpochLead::compute_required_lead(const EpochKnowledge& knowledge, Timestamp now, Duration tolerance) const {
  Duration lead = knowledge.lead <= kMaxEpochLead ? knowledge.lead : Duration{};
  if (is_from_future(knowledge.highest_epoch, area_, now + lead_ + tolerance) &&
      !is_from_future(knowledge.highest_epoch, area_, now + kMaxEpochLead - 1s)) {
    lead = std::max(lead, get_selection_time(knowledge.highest_epoch) + 1us - now);
  }
  return std::chrono::ceil<std::chrono::seconds>(lead);
}

bool EpochLead::update_lead(Timestamp now, Duration tolerance) {
  Duration lead = lead_;
  Duration highest_substation_lead{};
  for (const auto& [node, knowledge] : reports_) {
    const Duration required_lead = compute_required_lead(knowledge, now, tolerance);
    if (is_master(area_, node) || required_lead <= kMaxSingleReportLead) {
      lead = std::max(lead, required_lead);
    } else {
      lead = std::max(lead, std::min(required_lead, highest_substation_lead));
      highest_substation_lead = std::max(highest_substation_lead, required_lead);
    }
  }
  return std::exchange(lead_, lead) != lead;
}

}  // namespace wabp
