#include "substation/order_offerer.hpp"

#include "control/inherited_orders.hpp"

namespace wabp {
namespace {

constexpr Duration kOfferRetryInterval = 2 * OrderLink::kRetryInterval;

}  // namespace

OrderOfferer::OrderOfferer(const OrderLink& link, MessageSender& sender, const SubstationConfig& config,
                           Timestamp started_at)
    : link_(link),
      sender_(sender),
      config_(config),
      received_versions_(config.areas.size() + 1),
      offer_{.offer_id = static_cast<std::uint64_t>(started_at.time_since_epoch().count())} {}

std::uint32_t OrderOfferer::find_until_revision(const OperatorOrder& order) const {
  if (std::ranges::count(config_.areas, order.area, &AreaConfig::id) > 0) {
    return OrderOffer::kCurrentRevision;
  }
  std::uint32_t revision = 0;
  for (const ZoneConfig& zone : config_.zones) {
    revision = std::max(revision, find_departure_revision(zone, order.area));
  }
  return revision;
}

void OrderOfferer::clear_offer() {
  offer_.page.orders.clear();
  offer_.completed_areas.clear();
  ++offer_.offer_id;
  sent_at_ = {};
}

void OrderOfferer::on_receipt(const OrderOfferReceipt& receipt) {
  if (receipt.offer_id != offer_.offer_id || !is_awaiting_receipt()) {
    return;
  }
  if (offer_.page.orders.empty()) {
    completed_area_count_ = offer_.completed_areas.size();
  } else {
    received_versions_[offered_table_index_] = offer_.page.orders.back().version;
  }
  clear_offer();
}

void OrderOfferer::send_due_offer(std::span<const OrderTable* const> tables, const OrderTable& own_table,
                                  const AreaList& recovered_areas, Timestamp now) {
  if (const std::uint64_t id = link_.get_state().process_id; std::exchange(master_process_id_, id) != id) {
    std::ranges::fill(received_versions_, 0);
    completed_area_count_ = 0;
    clear_offer();
  }
  for (std::size_t index = 0; index < tables.size() && !is_awaiting_receipt(); ++index) {
    if (tables[index] != &own_table && received_versions_[index] < tables[index]->get_version()) {
      tables[index]->fill_page(received_versions_[index], offer_.page);
      std::ranges::transform(as_span(offer_.page.orders), offer_.until_revisions.begin(),
                             [&](const VersionedOrder& item) { return find_until_revision(item.signed_order.order); });
      offered_table_index_ = index;
    }
  }
  if (config_.areas.size() > 1 && !is_awaiting_receipt() && completed_area_count_ < recovered_areas.size()) {
    offer_.completed_areas = recovered_areas;
  }
  if (is_awaiting_receipt() && std::chrono::abs(now - sent_at_) >= kOfferRetryInterval) {
    sent_at_ = now;
    sender_.send_message(link_.get_node(), offer_, now);
  }
}

}  // namespace wabp
