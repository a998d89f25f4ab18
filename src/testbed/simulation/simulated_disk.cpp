#include "testbed/simulation/simulated_disk.hpp"

namespace wabp {
namespace {

/// Returns the number of entries before the first one of the highest epoch.
std::size_t count_entries_before_latest_epoch(const std::vector<LogEntry>& entries) {
  std::size_t entry_count = 0;
  Epoch latest_epoch{};
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const auto* entry = std::get_if<EpochEntry>(&entries[index]);
    if (entry != nullptr && entry->epoch > latest_epoch) {
      latest_epoch = entry->epoch;
      entry_count = index;
    }
  }
  return entry_count;
}

}  // namespace

void SimulatedDisk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  store_.set_stalled(is_stalled);
}

void SimulatedDisk::set_full(bool is_full) {
  is_full_ = is_full;
  store_.set_full(is_full);
}

void SimulatedDisk::take_snapshot() {
  if (store_.get_synced_state().end != snapshots_.back().end) {
    snapshots_.push_back(store_.get_synced_state());
  }
}

NodeLog SimulatedDisk::prepare_restart(DiskMode mode, std::uint64_t seed) {
  MemoryLogStore durable_store = store_;
  durable_store.discard_unsynced_writes();
  if (mode == DiskMode::power_loss) {
    store_.discard_unsynced_writes();
  } else if (mode == DiskMode::empty) {
    const MemoryLogStore empty_store;
    store_ = empty_store;
  } else if (mode == DiskMode::old) {
    restore_old_snapshot();
  } else if (mode == DiskMode::corrupt) {
    store_.corrupt_records(seed);
  }
  set_stalled(is_stalled_);
  set_full(is_full_);
  return make_node_log(node_, durable_store.get_contents());
}

void SimulatedDisk::restore_old_snapshot() {
  const std::vector<LogEntry> entries = store_.get_contents().entries;
  const std::vector<LogPosition> positions =
      compute_log_positions(std::span(entries).first(count_entries_before_latest_epoch(entries)));
  const auto is_prefix = [&](const LogPosition& end) {
    return end.entry_count < positions.size() && positions[end.entry_count] == end;
  };
  while (!is_prefix(snapshots_.back().end)) {
    snapshots_.pop_back();
  }
  store_.set_stalled(false);
  store_.start_commit(snapshots_.back(), Timestamp{});
  store_.poll_commit(kNever);
  store_.discard_unsynced_writes();
}

}  // namespace wabp
