#pragma once

#include <atomic>
#include <list>

#include "operations/history/decision_record.hpp"
#include "platform/runtime/socket_address.hpp"
#include "protocol/orders/order_state.hpp"

namespace wabp {

/// What a running master has read from its files, which may differ from the client's.
struct RunningConfig {
  RunningConfig(MasterDaemonConfig daemon_config, OrderedJson master_status)
      : config(std::move(daemon_config)), status(std::move(master_status)) {}
  RunningConfig(const RunningConfig&) = delete;

  /// Has only the content of a Catalog, and the master's id and name.
  MasterDaemonConfig config;
  AreaCatalog catalog{config};
  /// The master's status when it was asked.
  OrderedJson status;
};

/// A master has answered an order with another result than OrderResult::accepted.
struct OrderRejectedError : std::runtime_error {
  OrderRejectedError(const std::string& message, OrderResult order_result)
      : std::runtime_error(message), result(order_result) {}

  OrderResult result;
};

/// Reads one master's status and log, whether it runs on this machine, on another one or not at all.
class MasterClient {
 public:
  explicit MasterClient(MasterDaemonConfig config) : config_(std::move(config)) {}
  MasterClient(const MasterClient&) = delete;
  MasterClient& operator=(const MasterClient&) = delete;

  const AreaCatalog& get_catalog() const { return catalog_; }
  const MasterDaemonConfig& get_config() const { return config_; }
  const RuntimeConfig& get_runtime() const { return config_.runtime; }
  std::string get_name() const { return catalog_.get_node_name(config_.master.id); }

  /// Returns an element for summarize_area().
  OrderedJson fetch_status() const;

  /// `status` is a result of fetch_status(). Returns nullopt if the master did not answer.
  std::optional<MasterProgress> read_progress(const OrderedJson& status) const;

  /// Returns whether read_page() reads files instead of asking the master.
  bool is_log_local() const;

  /// Reads the log's files, unless this machine lacks them or the master last answered from another one.
  /// Throws std::runtime_error.
  LogPage read_page(const PageQuery& query) const;

  /// A master of release 0.4.0 cannot tell, and is assumed to run the client's files. Throws std::runtime_error.
  std::shared_ptr<const RunningConfig> fetch_running_config() const;

  /// Throws std::runtime_error.
  OrderState fetch_order_state() const;

  /// Returns the last answer of kOrdersPath. Throws OrderRejectedError, or std::runtime_error without an answer.
  OrderedJson post_orders(std::span<const SignedOrder> orders) const;

  /// See HistorySource.
  bool has_retired_area = false;

 private:
  std::optional<SocketAddress> read_own_published_address() const;
  /// Tries the address in the data directory, and the configured one if another node answers there.
  OrderedJson fetch_verified_status() const;
  OrderedJson fetch_status_from(const SocketAddress& address) const;
  /// Uses POST if there is a `request_body`.
  std::string fetch_body(const std::string& target, const std::string& request_body = "") const;
  std::string send_request(const SocketAddress& address, const std::string& target,
                           const std::string& request_body) const;

  /// Set by read_progress(). If true, a log on this machine is an outdated copy.
  mutable std::atomic<bool> is_running_elsewhere_ = false;
  /// Set by fetch_verified_status(). If true, another node of this machine has the path of the data directory.
  mutable std::atomic<bool> is_directory_foreign_ = false;
  MasterDaemonConfig config_;
  AreaCatalog catalog_{config_};
};

using MasterClients = std::list<MasterClient>;

/// Returns whether a master of the area answered and none holds authority. `area` is a result of summarize_area().
bool lacks_holder(const OrderedJson& area);

/// Queries all masters concurrently and returns the result of make_areas_json().
OrderedJson fetch_areas(const MasterClients& masters, std::optional<AreaId> selected_area = std::nullopt);

/// With `zone`, selects only the masters of the area that owns it, unless no area does.
std::vector<HistorySource> select_zone_sources(std::vector<HistorySource> sources, std::optional<ZoneId> zone);

/// `zone` is as for select_zone_sources().
std::vector<HistorySource> get_history_sources(const MasterClients& masters, std::optional<ZoneId> zone = std::nullopt);

/// Throws InputError if `area` is given and has no master.
std::vector<HistorySource> get_area_sources(const MasterClients& masters, std::optional<std::uint16_t> area);

}  // namespace wabp
