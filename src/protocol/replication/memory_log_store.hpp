#pragma once

#include <map>

#include "protocol/replication/log_contents.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {

/// A simulated disk. It outlives the node that uses it; a copy is a disk image, and a new object is an empty disk.
class MemoryLogStore final : public LogStore {
 public:
  void set_sync_latency(Duration sync_latency) { sync_latency_ = sync_latency; }
  /// While the disk is stalled, no sync completes.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  /// While the disk is full, every commit fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  /// Models a power loss. Call it while no service uses the store.
  void discard_unsynced_writes();
  /// Damages about one record in eight, and at least one, chosen by `seed`.
  void corrupt_records(std::uint64_t seed);

  /// Returns what a restarted node would find: the committed entries, synced or not.
  LogContents get_contents() const;
  /// Returns the state that would survive a power loss.
  const LogState& get_synced_state() const { return synced_state_; }

  LogState open_log() override;
  void read_without_writing(const SnapshotReader& reader) override;
  void mark_corrupt() override { is_marked_corrupt_ = true; }
  bool was_salvaged() override { return was_salvaged_; }
  void read_records(std::uint64_t first_sequence, const RecordVisitor& visitor) override;
  std::vector<IndexRow> find_rows(IndexKey key) override;
  void begin_transaction() override;
  void append_record(const LogRecord& record) override;
  void start_commit(const LogState& state, Timestamp now) override;
  bool poll_commit(Timestamp now) override;

 private:
  struct StoredRecord {
    /// Its `entry_bytes` is empty.
    LogRecord header;
    ByteVector entry_bytes;
  };

  void discard_uncommitted_records();
  void salvage_records();

  std::vector<StoredRecord> records_;
  std::multimap<IndexKey, IndexRow> index_;
  LogState written_state_;
  LogState synced_state_;
  Timestamp sync_complete_at_;
  Duration sync_latency_ = 300us;
  bool is_stalled_ = false;
  bool is_full_ = false;
  bool is_marked_corrupt_ = false;
  bool was_salvaged_ = false;
};

}  // namespace wabp
