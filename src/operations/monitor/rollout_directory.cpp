#include "operations/monitor/rollout_directory.hpp"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <fstream>
#include <thread>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/revision/zone_ownership.hpp"
#include "platform/files/directory_transaction.hpp"
#include "platform/files/file_writer.hpp"
#include "platform/runtime/clock.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr std::uint8_t kRolloutStateVersion = 1;
constexpr std::string_view kChangeTimeExtension = ".time";

fs::path get_state_path(const fs::path& directory) { return directory / kRunningDirectoryName / kRolloutStateFileName; }

std::string read_state_bytes(const fs::path& directory) {
  std::ifstream file(get_state_path(directory), std::ios::binary);
  return {std::istreambuf_iterator(file), {}};
}

fs::path get_origin_directory(const fs::path& directory) {
  return directory / kRunningDirectoryName / "rollout.origin";
}

/// Each state has an empty file, whose time of status change no copy preserves. The file with the extension
/// kChangeTimeExtension records that time.
fs::path get_anchor_path(const fs::path& directory, const std::string& state_bytes) {
  return get_origin_directory(directory) /
         fmt::format("{:016x}", compute_log_hash(ByteVector(state_bytes.begin(), state_bytes.end())));
}

std::string format_change_time(const fs::path& file) {
  struct stat status {};
  return ::stat(file.c_str(), &status) == 0 ? fmt::format("{}.{:09}\n", status.st_ctim.tv_sec, status.st_ctim.tv_nsec)
                                            : "";
}

/// Returns where the directory of the node `name` is now.
fs::path find_node_directory(const fs::path& directory, const std::string& name) {
  fs::path path = get_node_directory(directory, {.name = name});
  if (fs::exists(path)) {
    return path;
  }
  path = directory / "retired" / name;
  for (int number = 2; fs::exists(directory / "retired" / fmt::format("{}.{}", name, number)); ++number) {
    path = directory / "retired" / fmt::format("{}.{}", name, number);
  }
  return path;
}

}  // namespace

MasterClients find_running_masters(const fs::path& directory) {
  MasterClients masters;
  const fs::path running_directory = directory / kRunningDirectoryName;
  if (!fs::exists(get_node_directory(running_directory, {}))) {
    return masters;
  }
  for (const MasterClient& master : find_masters(running_directory)) {
    // The running directory has only the configuration and the keys.
    MasterDaemonConfig config = master.get_config();
    const fs::path copy_directory = get_node_directory(running_directory, {.name = config.master.name});
    const auto restore_path = [&](fs::path& path) {
      if (path.native().starts_with(copy_directory.native())) {
        path = find_node_directory(directory, config.master.name) / path.lexically_relative(copy_directory);
      }
    };
    restore_path(config.runtime.data_directory);
    if (config.admin.token_file) {
      restore_path(*config.admin.token_file);
    }
    masters.emplace_back(std::move(config));
  }
  return masters;
}

std::vector<MasterConfig> list_area_configs(const MasterClients& masters) {
  std::set<AreaId> areas;
  std::vector<MasterConfig> configs;
  for (const MasterClient& master : masters) {
    if (areas.insert(master.get_catalog().get_area().id).second) {
      configs.push_back(master.get_config().master);
    }
  }
  return configs;
}

ByteVector encode_rollout_state(const RolloutState& state) {
  ByteVector bytes{kRolloutStateVersion};
  append_encoded(bytes, state);
  append_encoded(bytes, compute_log_hash(bytes));
  return bytes;
}

std::optional<RolloutState> decode_rollout_state(ByteSpan bytes) {
  Decoder decoder(bytes);
  const auto version = decoder.read_value<std::uint8_t>();
  const auto state = decoder.read_value<RolloutState>();
  const auto hash = decoder.read_value<std::uint64_t>();
  const bool is_valid = decoder.is_valid() && decoder.is_at_end() && version == kRolloutStateVersion &&
                        hash == compute_log_hash(bytes.first(bytes.size() - sizeof hash));
  return is_valid ? std::optional(state) : std::nullopt;
}

RolloutDirectory::RolloutDirectory(fs::path directory)
    : directory_(std::move(directory)), lock_(::opendir(directory_.c_str()), ::closedir) {
  if (!lock_ || !fs::exists(directory_ / "plan.json")) {
    throw InputError(fmt::format("{}: expected the output directory of `wabp plan`", directory_.string()));
  }
  if (::flock(::dirfd(lock_.get()), LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), directory_.string());
  }
  DirectoryTransaction::check_finished(directory_);
  planned_masters_ = find_masters(directory_);
  running_masters_ = find_running_masters(directory_);
  files_ = {list_area_configs(get_running_masters()), list_area_configs(planned_masters_)};
}

void RolloutDirectory::recover_planned_files() {
  RolloutFiles files{files_.running};
  try {
    files.planned = make_area_masters(read_plan_file(directory_));
  } catch (const std::runtime_error&) {
    return;  // An edit of plan.json must not prevent an abort.
  }
  if (files.list_moved_zones().size() > files_.list_moved_zones().size()) {
    files_ = std::move(files);
  }
}

bool RolloutDirectory::has_begun_rollout(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(get_state_path(directory), ignored);
}

RolloutState RolloutDirectory::read_state() const {
  if (!has_begun_rollout(directory_)) {
    return {};
  }
  const std::string bytes = read_state_bytes(directory_);
  const std::optional<RolloutState> state = decode_rollout_state(ByteVector(bytes.begin(), bytes.end()));
  if (!state) {
    throw InputError(fmt::format(
        "{} is unreadable or damaged. Remove it, pass --skip-block-check to `commit` or `abort`, and give the blocks "
        "since `begin` again",
        get_state_path(directory_).string()));
  }
  return *state;
}

bool RolloutDirectory::is_state_copied() const {
  // Release 0.7.0 wrote no origin.
  if (!has_begun_rollout(directory_) || !fs::exists(get_origin_directory(directory_))) {
    return false;
  }
  const fs::path anchor = get_anchor_path(directory_, read_state_bytes(directory_));
  const fs::path record = fs::path(anchor).replace_extension(kChangeTimeExtension);
  return !fs::exists(record) || read_input_file(record) != format_change_time(anchor);
}

void RolloutDirectory::write_state(const RolloutState& state) const {
  const ByteVector encoded = encode_rollout_state(state);
  const std::string bytes(encoded.begin(), encoded.end());
  if (is_state_copied()) {
    write_file_atomically(get_state_path(directory_), bytes);
    return;
  }
  if (has_begun_rollout(directory_) && bytes == read_state_bytes(directory_)) {
    sync_parent_directory(get_state_path(directory_));
    return;
  }
  // A kill at any point leaves a state with its anchor.
  const fs::path anchor = get_anchor_path(directory_, bytes);
  if (!has_begun_rollout(directory_) || fs::exists(anchor.parent_path())) {
    fs::create_directories(anchor.parent_path());
    write_file_atomically(anchor, "");
    write_file_atomically(fs::path(anchor).replace_extension(kChangeTimeExtension), format_change_time(anchor));
  }
  write_file_atomically(get_state_path(directory_), bytes);
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(anchor.parent_path(), ignored)) {
    if (entry.path().stem() != anchor.filename()) {
      fs::remove(entry.path(), ignored);
    }
  }
}

void RolloutDirectory::remove_state() const {
  fs::remove(get_state_path(directory_));
  sync_parent_directory(get_state_path(directory_));
}

std::uint32_t RolloutDirectory::fetch_zone_generation(NodeId master, ZoneId zone) {
  std::shared_ptr<const RunningConfig>& running = running_configs_[master];
  if (!running) {
    running = answering_clients_.at(master)->fetch_running_config();
  }
  const ZoneConfig* config = running->catalog.find_zone(zone);
  return config != nullptr ? config->generation.value_or(0) : 0;
}

OrderState RolloutDirectory::fetch_state(NodeId master) {
  if (const auto known = answering_clients_.find(master); known != answering_clients_.end()) {
    return known->second->fetch_order_state();
  }
  std::string error = "the directory has no files of it";
  std::optional<std::string> failed_address;
  for (const MasterClients* clients : {&planned_masters_, &running_masters_}) {
    for (const MasterClient& client : *clients) {
      const MasterDaemonConfig& config = client.get_config();
      const std::string address = config.admin.listen_address + " " + config.runtime.listen_address;
      if (config.master.id != master || std::exchange(failed_address, address) == address) {
        continue;
      }
      try {
        const OrderedJson plan_id = client.fetch_running_config()->status.value("plan_id", OrderedJson());
        if (plan_id != (config.runtime.plan_id ? OrderedJson(*config.runtime.plan_id) : OrderedJson())) {
          throw std::runtime_error(fmt::format("it runs another plan (plan_id {})", plan_id.dump()));
        }
        OrderState state = client.fetch_order_state();
        answering_clients_[master] = &client;
        return state;
      } catch (const std::runtime_error& exception) {
        error = exception.what();
      }
    }
  }
  throw std::runtime_error(error);
}

void RolloutDirectory::post_orders(NodeId master, std::span<const SignedOrder> orders) {
  answering_clients_.at(master)->post_orders(orders);
}

std::string RolloutDirectory::get_node_name(NodeId node) const {
  for (const MasterClients* clients : {&planned_masters_, &running_masters_}) {
    for (const MasterClient& client : *clients) {
      const std::vector<PeerAddress>& peers = client.get_runtime().peers;
      if (const auto peer = std::ranges::find(peers, node, &PeerAddress::id); peer != peers.end()) {
        return peer->name;
      }
    }
  }
  return fmt::format("node {}", to_underlying(node));
}

Timestamp RolloutDirectory::read_time() { return read_system_time(); }

void RolloutDirectory::wait_for(Duration duration) { std::this_thread::sleep_for(duration); }

}  // namespace wabp
