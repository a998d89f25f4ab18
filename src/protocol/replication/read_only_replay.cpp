#include "protocol/replication/read_only_replay.hpp"

#include "protocol/replication/log_catalog.hpp"
#include "protocol/replication/log_contents.hpp"
#include "protocol/replication/replayed_orders.hpp"

namespace wabp {
namespace {

std::optional<std::vector<LogEntry>> try_read_replayed_entries(const LogRole& role, LogStore& store,
                                                               SharedEpochs& epochs) {
  std::vector<LogEntry> entries;
  try {
    store.read_without_writing([&](LogStore& snapshot, LogState state) {
      check_stored_catalogs(snapshot, state, role.catalog, snapshot.was_salvaged());
      epochs.merge_epochs(state);
      entries.clear();
      for (const std::uint64_t sequence : list_replayed_sequences(snapshot, role.operators)) {
        entries.push_back(read_entry(snapshot, sequence));
      }
    });
  } catch (const StoreError&) {
    return std::nullopt;  // The node already reports its disk as failed.
  }
  return entries;
}

}  // namespace

void ReadOnlyReplay::run_step(const LogRole& role, LogStore& store, LogChannel& channel) {
  if (!entries_) {
    entries_ = try_read_replayed_entries(role, store, channel.highest_epochs);
  }
  ByteQueue& queue = channel.replayed_entries;
  while (entries_ && queued_count_ <= entries_->size() &&
         (queued_count_ == entries_->size() ? queue.push_encoded() : queue.push_encoded((*entries_)[queued_count_]))) {
    ++queued_count_;
  }
}

}  // namespace wabp
