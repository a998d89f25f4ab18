#pragma once

#include <dirent.h>

#include "operations/monitor/master_client.hpp"
#include "protocol/orders/order_confirmation.hpp"
#include "protocol/orders/rollout_state.hpp"

namespace wabp {

/// Returns the masters of the files that ran before the pending rollout of the plan in `directory`, or none.
MasterClients find_running_masters(const std::filesystem::path& directory);

/// Returns one configuration for each area of `masters`.
std::vector<MasterConfig> list_area_configs(const MasterClients& masters);

ByteVector encode_rollout_state(const RolloutState& state);
/// Returns nullopt if `bytes` are damaged.
std::optional<RolloutState> decode_rollout_state(ByteSpan bytes);

/// A plan's directory and its masters, as one command sees them. It locks the directory against the planner and other
/// such objects, and waits for that lock. Every function throws InputError or std::system_error.
class RolloutDirectory final : public OrderPort {
 public:
  explicit RolloutDirectory(std::filesystem::path directory);

  static bool has_begun_rollout(const std::filesystem::path& directory);

  bool has_pending_rollout() const { return !running_masters_.empty(); }
  /// Without a pending rollout, the running files are the planned ones.
  const RolloutFiles& get_files() const { return files_; }
  const MasterClients& get_running_masters() const {
    return has_pending_rollout() ? running_masters_ : planned_masters_;
  }
  /// Derives the planned files from plan.json if that moves more zones, as after the running files were copied over
  /// them.
  void recover_planned_files();

  /// Returns whether the state is in a copy of the directory in which the rollout began, or in a restored backup.
  bool is_state_copied() const;
  RolloutState read_state() const;
  void write_state(const RolloutState& state) const;
  void remove_state() const;

  /// See RolloutOptions::fetch_zone_generation. `master` must have answered fetch_state().
  std::uint32_t fetch_zone_generation(NodeId master, ZoneId zone);

  OrderState fetch_state(NodeId master) override;
  void post_orders(NodeId master, std::span<const SignedOrder> orders) override;
  std::string get_node_name(NodeId node) const override;
  Timestamp read_time() override;
  void wait_for(Duration duration) override;

 private:
  std::filesystem::path directory_;
  std::unique_ptr<DIR, int (*)(DIR*)> lock_;
  MasterClients planned_masters_;
  MasterClients running_masters_;
  RolloutFiles files_;
  /// The client through which each master last answered. A revision may change its address.
  std::map<NodeId, const MasterClient*> answering_clients_;
  std::map<NodeId, std::shared_ptr<const RunningConfig>> running_configs_;
};

}  // namespace wabp
