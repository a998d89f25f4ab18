#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "common/core/succession.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Returns whether the scope of `order` includes `breaker` as a breaker of `zone`. The scope of an order on a zone or
/// breaker includes its successors.
bool covers_breaker(const OperatorOrder& order, const ZoneConfig& zone, TerminalId breaker);

/// Returns whether the scope of `order` includes a breaker of `zone`. Does not compare their areas.
bool covers_zone(const OperatorOrder& order, const ZoneConfig& zone);

/// Returns whether the scope of `order` includes a breaker of `zones` at `substation`, or at any one for nullopt.
bool concerns_substation(const OperatorOrder& order, const std::vector<ZoneConfig>& zones,
                         std::optional<NodeId> substation);

/// Visits each breaker in the scope of `order`, once for each of `zones` that has it.
template <class Visitor>
void for_each_concerned_breaker(const OperatorOrder& order, const std::vector<ZoneConfig>& zones, Visitor visit) {
  for (const ZoneConfig& zone : zones) {
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (covers_breaker(order, zone, breaker.terminal)) {
        visit(breaker);
      }
    }
  }
}

/// Visits the id of each zone or breaker of `zones` that is the target of `order` or one of its successors: a breaker's
/// once for each zone that has it.
template <class Visitor>
void for_each_bound_target(const OperatorOrder& order, const std::vector<ZoneConfig>& zones, Visitor visit) {
  if (order.scope == OrderScope::breaker) {
    for_each_concerned_breaker(order, zones,
                               [&](const ZoneTerminal& breaker) { visit(to_underlying(breaker.terminal)); });
    return;
  }
  for (const ZoneConfig& zone : zones) {
    if (order.scope == OrderScope::zone && covers_zone(order, zone)) {
      visit(to_underlying(zone.id));
    }
  }
}

/// Returns the ids that for_each_bound_target() visits.
std::set<std::uint32_t> list_bound_targets(const OperatorOrder& order, const std::vector<ZoneConfig>& zones);

/// Does not compare the orders' areas.
bool have_same_setting(const OperatorOrder& first, const OperatorOrder& second);

/// Returns whether `area_order`, on an area's shadow mode, ends `zone_order`. It ends only one that a rollout derived
/// from an area's shadow mode.
bool lifts_zone_shadow_mode(const OperatorOrder& area_order, const OperatorOrder& zone_order);

/// Returns whether `first` takes precedence over `second` in `area`. One command gives its orders to several areas with
/// one time, and each area prefers its own.
bool is_later_order(const SignedOrder& first, const SignedOrder& second, AreaId area);

/// Returns the first 8 bytes of the signature.
std::uint64_t get_order_id(const SignedOrder& signed_order);

/// The blocks, shadow modes and zone ownerships of one area, as one node knows them: the latest order on each setting.
///
/// Every node of the area holds all settings, also those of zones that it does not know. Tables merge in any order to
/// the same result. Each change raises the table's version, which is local to the process. Release 0.6.0 also
/// added other areas' blocks of zones and breakers, which stay in force.
class OrderTable {
 public:
  /// All arguments must outlive the table. `zones` are those that the node knows.
  OrderTable(const AreaConfig& area, const std::vector<ZoneConfig>& zones, LogService& log);

  /// Verifies, applies and logs an order, unless the table holds it or a later one on its setting. Returns false if the
  /// order is invalid.
  bool merge_order(const SignedOrder& signed_order);
  /// Applies and logs an order that is_newer(), without verifying it.
  void add_order(const SignedOrder& signed_order);
  /// Applies an order without verifying or logging it. `is_durable` is true for one that was read from the log.
  void restore_order(const SignedOrder& signed_order, bool is_durable);
  /// Appends again the orders that the log has dropped.
  void on_timer(Timestamp now);
  /// Sets VersionedOrder::is_replicated for the versions after `previous_version`, up to `last_version`.
  void mark_replicated(std::uint32_t previous_version, std::uint32_t last_version);

  /// Returns whether the order is a setting, and later than the table's order on that setting.
  bool is_newer(const SignedOrder& signed_order) const;
  bool is_verifiable(const SignedOrder& signed_order) const;
  /// Returns whether `order` may end a block or the shadow mode that is in force.
  bool ends_inhibition(const OperatorOrder& order) const;
  /// Returns whether `signed_order` is the result of find_setting_order().
  bool is_current(const SignedOrder& signed_order) const;
  /// Returns the latest order that the table holds on the setting of `order`, or nullptr.
  const SignedOrder* find_setting_order(const OperatorOrder& order) const;
  std::size_t get_capacity() const { return settings_.capacity(); }

  bool is_shadow_mode() const { return is_shadow_mode_; }
  /// Returns whether the area or `zone` alone is in shadow mode.
  bool is_shadow_mode(ZoneId zone) const { return is_shadow_mode_ || find_zone_inhibition(zone) == Alarm::shadow_mode; }
  /// Also true if find_zone_inhibition() has another value than Alarm::shadow_mode.
  bool is_blocked(ZoneId zone, TerminalId breaker) const;
  /// Returns whether a block of `target` or of one of its predecessors is in force.
  bool has_block(OrderScope scope, std::uint32_t target) const;
  /// The same, for the blocks for which `is_selected` holds.
  template <class Predicate>
  bool has_block(OrderScope scope, std::uint32_t target, Predicate is_selected) const {
    return std::ranges::any_of(blocks_, [&, key = get_block_key(scope, target)](const Block& block) {
      return block.key == key && is_selected(settings_[block.setting_index].latest.signed_order.order);
    });
  }
  /// Returns whether a `block` or `unblock` of `breaker`, in any generation, was issued after `time`.
  bool has_later_block_order(TerminalId breaker, Timestamp time) const;
  bool has_inhibition() const { return is_shadow_mode_ || !blocks_.empty() || !zone_inhibitions_.empty(); }
  /// Returns Alarm::rollout_awaits_files if the ownership id of `zone` is released, Alarm::rollout_awaits_commit if it
  /// needs an `adopt` and has none, Alarm::shadow_mode if the zone has a shadow mode of its own, or nullopt.
  std::optional<Alarm> find_zone_inhibition(ZoneId zone) const;
  /// Returns whether the scope of `order` includes a zone that a rollout has taken from the area or may take back.
  bool concerns_moving_zone(const OperatorOrder& order) const;

  std::uint32_t get_version() const { return version_; }
  /// Equal in tables that hold the same orders.
  std::uint64_t get_digest() const { return digest_; }
  std::uint64_t get_ownership_digest() const { return ownership_digest_; }
  bool is_durable() const { return volatile_count_ == 0; }
  /// Returns the version that added `signed_order`, or nullopt if the table does not hold it.
  std::optional<std::uint32_t> find_version(const SignedOrder& signed_order) const;
  /// Fills `page` with the orders that were added next after `version`.
  void fill_page(std::uint32_t version, OrderPage& page) const;
  /// Returns the version after which one page holds all remaining orders.
  std::uint32_t get_last_page_start() const;

  template <class Visitor>
  void for_each_order(Visitor visit) const {
    for (const Setting& setting : settings_) {
      visit(setting.latest.signed_order);
    }
  }
  void append_orders(std::vector<SignedOrder>& orders) const;
  void raise_alarms(AlarmSet& alarms) const;
  void raise_rollout_alarms(AlarmSet& alarms) const;
  /// Allocates only on the first call for each `orders`.
  template <class Predicate>
  void fill_orders(std::vector<OperatorOrder>& orders, Predicate is_selected) const {
    orders.clear();
    orders.reserve(settings_.capacity());
    for (const Setting& setting : settings_) {
      if (is_selected(setting.latest.signed_order.order)) {
        orders.push_back(setting.latest.signed_order.order);
      }
    }
  }

 private:
  struct Setting {
    std::uint64_t key = 0;
    /// Each ownership id of a zone is a setting of its own, and so is the block or shadow mode of each generation.
    std::uint32_t subkey = 0;
    bool is_durable = false;
    VersionedOrder latest;
  };

  struct Block {
    /// The Setting::key of the blocked area, zone or breaker.
    std::uint64_t key = 0;
    /// The setting with the order, which may be that of a predecessor.
    std::uint32_t setting_index = 0;

    bool operator==(const Block&) const = default;
  };

  struct ZoneInhibition {
    const ZoneConfig* zone = nullptr;
    Alarm alarm{};
  };

  static std::uint64_t get_block_key(OrderScope scope, std::uint32_t target);
  /// Returns the number of settings if there is none for `order`.
  std::size_t find_setting_index(const OperatorOrder& order) const;
  /// Returns the first element of `change_order_` that was added after `version`.
  std::vector<std::uint32_t>::const_iterator find_next_change(std::uint32_t version) const;
  bool has_zone_shadow_mode(const ZoneConfig& zone) const;
  void update_blocks(std::uint32_t setting_index);
  void update_zone_inhibition(const ZoneConfig& zone);
  void store_order(const SignedOrder& signed_order);

  const AreaConfig& area_;
  const std::vector<ZoneConfig>& zones_;
  LogService& log_;
  std::vector<Setting> settings_;
  /// Indexes into `settings_`, in order of version.
  std::vector<std::uint32_t> change_order_;
  /// The blocks in force, so that a command does not search the lifted ones. A block for which
  /// targets_other_plant() holds is kept and passed on like any other, but is not in force.
  std::vector<Block> blocks_;
  /// The values of find_zone_inhibition().
  boost::container::flat_map<ZoneId, ZoneInhibition> zone_inhibitions_;
  bool is_shadow_mode_;
  std::uint32_t version_ = 0;
  /// Every order up to this version is replicated.
  std::uint32_t replicated_version_ = 0;
  std::uint64_t digest_ = 0;
  std::uint64_t ownership_digest_ = 0;
  /// Settings whose order has not been read back from the log.
  std::size_t volatile_count_ = 0;
  std::optional<Timestamp> log_idle_since_;
};

}  // namespace wabp
