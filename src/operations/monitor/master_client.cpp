#include "operations/monitor/master_client.hpp"

#include <fmt/core.h>
#include <httplib.h>
#include <future>

#include "common/core/errors.hpp"
#include "operations/admin/address_file.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/core_status.hpp"
#include "operations/admin/history_routes.hpp"
#include "operations/admin/order_gateway.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/admin/status_sampler.hpp"
#include "operations/history/text_formats.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr auto kRequestTimeout = 2s;

/// A running server answered with an error status.
class HttpStatusError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class OtherNodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Prefers the `published` address to the configured one.
SocketAddress find_http_address(const MasterDaemonConfig& config, const std::optional<SocketAddress>& published) {
  SocketAddress address = published ? *published : resolve_address(config.admin.listen_address);
  if (address.port == 0) {
    throw std::runtime_error("not running on this machine, and admin.listen_address has no fixed port");
  }
  if (address.host == INADDR_ANY) {
    address.host = published ? INADDR_LOOPBACK : resolve_address(config.runtime.listen_address).host;
  }
  return address;
}

/// Returns the encoded catalog with which `master` last started, if `page` has it.
std::optional<ByteVector> find_latest_catalog(const LogPage& page, NodeId master) {
  FaultHistory history;
  for (const PageEntry& entry : page.entries) {
    history.entries.insert(entry.bytes);
  }
  std::vector<CatalogUseEntry> uses = history.get_entries<CatalogUseEntry>();
  std::erase_if(uses, [&](const CatalogUseEntry& use) { return use.master != master; });
  const auto catalogs = join_catalog_parts(history.get_entries<CatalogEntry>());
  const auto catalog =
      uses.empty() ? catalogs.end() : catalogs.find(std::ranges::max_element(uses, {}, &CatalogUseEntry::time)->hash);
  return catalog == catalogs.end() ? std::nullopt : std::optional(catalog->second);
}

std::vector<OrderedJson> fetch_summaries(const MasterClients& masters, std::optional<AreaId> selected_area) {
  struct AreaQuery {
    const AreaCatalog* catalog = nullptr;
    std::vector<std::future<OrderedJson>> statuses;
  };
  std::map<AreaId, AreaQuery> queries;
  for (const MasterClient& master : masters) {
    const AreaId area = master.get_catalog().get_area().id;
    if (selected_area.value_or(area) != area) {
      continue;
    }
    AreaQuery& query = queries[area];
    query.catalog = &master.get_catalog();
    query.statuses.push_back(std::async(std::launch::async, &MasterClient::fetch_status, &master));
  }
  std::vector<OrderedJson> summaries;
  for (auto& [area, query] : queries) {
    std::vector<OrderedJson> statuses;
    std::ranges::transform(query.statuses, std::back_inserter(statuses), [](auto& status) { return status.get(); });
    summaries.push_back(summarize_area(*query.catalog, statuses));
  }
  return summaries;
}

}  // namespace

OrderedJson MasterClient::fetch_status() const {
  try {
    return fetch_verified_status();
  } catch (const HttpStatusError& error) {
    return {{"name", get_name()}, {"error", error.what()}, {"running", true}};
  } catch (const std::exception& error) {
    return {{"name", get_name()}, {"error", error.what()}};
  }
}

std::optional<MasterProgress> MasterClient::read_progress(const OrderedJson& status) const {
  const bool is_running_here = read_own_published_address().has_value();
  is_running_elsewhere_ = !is_running_here && (!status.contains("error") || status.contains("running"));
  if (!status.contains("history_complete")) {
    return std::nullopt;
  }
  const auto read_tick = [&](const char* key) { return status.contains(key) ? parse_time(status[key]) : Tick{}; };
  const Tick corrected_time = read_tick(status.contains("corrected_time") ? "corrected_time" : "time");
  const Tick local_time = to_tick(read_system_time());
  // A master whose clock is behind must not shorten the time that is searched for gaps. But the local clock may be the
  // one that the master distrusts.
  const bool shares_error =
      std::chrono::abs(local_time - read_tick("time")) < std::chrono::abs(local_time - corrected_time);
  const Tick time = shares_error ? corrected_time : std::max(corrected_time, local_time);
  // Releases up to 0.7.0 omit it.
  const bool has_released_zone = status.value("has_ownership_order", true);
  return MasterProgress{status["history_complete"] == OrderedJson(true), time, read_tick("covered_until"),
                        read_tick("extended_entry_end"), has_released_zone};
}

bool MasterClient::is_log_local() const {
  return !is_running_elsewhere_ && !is_directory_foreign_ &&
         ::access((config_.runtime.data_directory / kLogFileNames[0]).c_str(), R_OK) == 0;
}

LogPage MasterClient::read_page(const PageQuery& query) const {
  if (is_log_local()) {
    return read_log_page(config_.runtime.data_directory, query);
  }
  fetch_verified_status();
  return decode_log_page(fetch_body(make_log_target(query)));
}

std::shared_ptr<const RunningConfig> MasterClient::fetch_running_config() const {
  std::optional<ByteVector> bytes;
  OrderedJson status = fetch_verified_status();
  if (status.contains("plan_id")) {
    const std::string body = fetch_body(kCatalogPath);
    bytes.emplace(body.begin(), body.end());
  } else {
    const PageQuery query{.first = kCatalogKey.tick, .last = kCatalogKey.tick};
    bytes = find_latest_catalog(decode_log_page(fetch_body(make_log_target(query))), config_.master.id);
  }
  Catalog running = bytes ? decode_catalog(*bytes) : make_catalog(config_);
  return std::make_shared<RunningConfig>(
      MasterDaemonConfig{
          {config_.master.id, config_.master.name, running.area.value_or(AreaConfig{}), std::move(running.zones)},
          {.peers = std::move(running.nodes), .plan_id = running.plan_id}},
      std::move(status));
}

OrderState MasterClient::fetch_order_state() const {
  const std::string body = fetch_body(kOrderStatePath);
  Decoder decoder({reinterpret_cast<const std::uint8_t*>(body.data()), body.size()});
  auto state = decoder.read_value<OrderState>();
  if (!decoder.is_valid() || !decoder.is_at_end()) {
    throw std::runtime_error(fmt::format("the answer of {} cannot be decoded", kOrderStatePath));
  }
  return state;
}

OrderedJson MasterClient::post_orders(std::span<const SignedOrder> orders) const {
  OrderedJson answer;
  for (std::size_t first = 0; first < orders.size(); first += kMaxRequestOrderCount) {
    ByteVector bytes;
    for (const SignedOrder& order : orders.subspan(first, std::min(kMaxRequestOrderCount, orders.size() - first))) {
      append_encoded(bytes, order);
    }
    answer = OrderedJson::parse(fetch_body(kOrdersPath, std::string(bytes.begin(), bytes.end())));
  }
  return answer;
}

std::optional<SocketAddress> MasterClient::read_own_published_address() const {
  return is_directory_foreign_ ? std::nullopt : read_published_address(config_.runtime.data_directory);
}

OrderedJson MasterClient::fetch_verified_status() const {
  const std::optional<SocketAddress> published = read_published_address(config_.runtime.data_directory);
  if (!published) {
    return fetch_status_from(find_http_address(config_, std::nullopt));
  }
  try {
    OrderedJson status = fetch_status_from(find_http_address(config_, published));
    is_directory_foreign_ = false;
    return status;
  } catch (const OtherNodeError&) {
    is_directory_foreign_ = true;
    if (resolve_address(config_.admin.listen_address).port == 0) {
      throw;
    }
    return fetch_status_from(find_http_address(config_, std::nullopt));
  } catch (const HttpStatusError&) {
    // Another node refuses this master's token before it tells its name.
    const SocketAddress configured = resolve_address(config_.admin.listen_address);
    if (configured.port == 0 || find_http_address(config_, std::nullopt) == find_http_address(config_, published)) {
      throw;
    }
    OrderedJson status = fetch_status_from(find_http_address(config_, std::nullopt));
    is_directory_foreign_ = true;
    return status;
  }
}

OrderedJson MasterClient::fetch_status_from(const SocketAddress& address) const {
  OrderedJson status = OrderedJson::parse(send_request(address, kStatusPath, ""), nullptr, /*allow_exceptions=*/false);
  if (!status.contains("name") || status["name"] != get_name()) {
    throw OtherNodeError(fmt::format("another node answers at {}", to_string(address)));
  }
  // After a package upgrade, masters of an earlier release may still run.
  for (const char* key : kTerminalListKeys) {
    status.emplace(key, OrderedJson::array());
  }
  return status;
}

std::string MasterClient::fetch_body(const std::string& target, const std::string& request_body) const {
  return send_request(find_http_address(config_, read_own_published_address()), target, request_body);
}

std::string MasterClient::send_request(const SocketAddress& address, const std::string& target,
                                       const std::string& request_body) const {
  const std::string url = "http://" + to_string(address);
  httplib::Client client(url);
  client.set_connection_timeout(kRequestTimeout);
  client.set_read_timeout(kRequestTimeout);
  client.set_bearer_token_auth(read_access_token(config_.admin));
  httplib::Result result =
      request_body.empty() ? client.Get(target) : client.Post(target, request_body, "application/octet-stream");
  if (!result) {
    throw std::runtime_error(fmt::format("no answer from {} ({} error)", url, httplib::to_string(result.error())));
  }
  if (result->status != to_underlying(HttpStatus::ok)) {
    const OrderedJson answer = OrderedJson::parse(result->body, nullptr, /*allow_exceptions=*/false);
    const std::string cause = answer.contains("error") ? answer["error"].dump() : "error";
    const std::string message = fmt::format("{} (status {} from {})", cause, result->status, url);
    // The quoted cause of a rejection begins with the name of its result.
    if (const auto rejection = parse_enum<OrderResult>(cause.substr(1, cause.find(':') - 1))) {
      throw OrderRejectedError(message, *rejection);
    }
    throw HttpStatusError(message);
  }
  return std::move(result->body);
}

bool lacks_holder(const OrderedJson& area) { return area["holder"].is_null() && has_master_answer(area); }

OrderedJson fetch_areas(const MasterClients& masters, std::optional<AreaId> selected_area) {
  std::vector<OrderedJson> summaries = fetch_summaries(masters, selected_area);
  // If a handover lies between the two masters' snapshots, neither may show a holder.
  if (std::ranges::any_of(summaries, lacks_holder)) {
    std::this_thread::sleep_for(2 * kStatusInterval);
    summaries = fetch_summaries(masters, selected_area);
  }
  return make_areas_json(summaries);
}

std::vector<HistorySource> select_zone_sources(std::vector<HistorySource> sources, std::optional<ZoneId> zone) {
  const auto lacks_zone = [&](const HistorySource& source) { return source.catalog->find_zone(*zone) == nullptr; };
  if (zone && !std::ranges::all_of(sources, lacks_zone)) {
    std::erase_if(sources, lacks_zone);
  }
  return sources;
}

std::vector<HistorySource> get_history_sources(const MasterClients& masters, std::optional<ZoneId> zone) {
  std::vector<HistorySource> sources;
  for (const MasterClient& master : masters) {
    sources.push_back({&master.get_catalog(), std::bind_front(&MasterClient::read_page, &master),
                       [&master] { return master.read_progress(master.fetch_status()); }, master.has_retired_area});
  }
  return select_zone_sources(std::move(sources), zone);
}

std::vector<HistorySource> get_area_sources(const MasterClients& masters, std::optional<std::uint16_t> area) {
  std::vector<HistorySource> sources = get_history_sources(masters);
  if (area) {
    std::erase_if(sources,
                  [id = AreaId{*area}](const HistorySource& source) { return source.catalog->get_area().id != id; });
    if (sources.empty()) {
      throw InputError(fmt::format("--area {}: none of the given masters belongs to that area", *area));
    }
  }
  return sources;
}

}  // namespace wabp
