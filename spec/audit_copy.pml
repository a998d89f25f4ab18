/*
 * Completeness of the audit; see docs/internals/refusals.md. Checks that an executed trip test, a confirmed order
 * and an entry that its master has synced are in the merged audit, or the audit shows a gap at their time.
 *
 * A master receives one order at time T. Its peer may be stopped then. Any message may be lost or delayed for ever, any
 * node may crash any number of times, and one disk fails: it is emptied, restored from a backup or drops the entry, or
 * its witness cannot be merged. A query may come in any state, and reads either master's log or both.
 *
 * Assumptions: a copy arrives if a later LogConfirmation of the same process does (kAuditCopyTime), and a backup
 * lacks a coverage entry that the peer has merged.
 *
 * Each SKIP_ macro removes one rule and must make the assertion fail. So must REACH_CLOSED_GAP.
 */

#define WITNESS_COUNT 3
#define MERGED_WITNESS_COUNT ((WITNESS_COUNT + 1) / 2 + 1)
#define MASTER 0
#define PEER 1

/* The content of a master's log is a set of these bits. */
#define ENTRY 1
/* kOwnOrdersId of that master includes T, and it ran at T. */
#define MASTER_RAN 2
#define PEER_RAN 4
/* The peer's interval of kMasterServiceId includes T. */
#define PEER_FOLLOWED 8
/* A later process extends kOwnOrdersId back over T, from the true end of its predecessor or from an earlier one. */
#define MASTER_EXTENDED 16
#define MASTER_EXTENDED_FROM_BACKUP 32
#define PEER_EXTENDED 64

typedef Master {
  byte log;
  /* ENTRY while that waits for the disk. */
  byte queue;
  /* What a later process logs, by LogState::coverage_ends. */
  byte extension;
  /* The process that ran at T still runs. */
  bool is_original;
  /* LogStatus::is_history_complete */
  bool has_merged_peer
}

Master masters[2];
/* The witnesses that have synced the entry, and the AuditReceipts. */
byte witness_copy_count;
byte witness_receipt_count;
bool has_peer_receipt;
bool has_dropped_entry;
bool has_disk_failed;
bool is_required;
hidden byte is_audit_truthful, is_reached;

/* AuditCopySender::is_stored */
#if defined(SKIP_WAIT_FOR_RECEIPTS)
#define IS_STORED true
#elif defined(SKIP_MAJORITY)
#define IS_STORED (has_peer_receipt || witness_receipt_count > 0)
#else
#define IS_STORED (has_peer_receipt || 2 * witness_receipt_count > WITNESS_COUNT)
#endif

/* AuditCopyReceiver::on_copy */
#ifdef SKIP_SYNC_BEFORE_RECEIPT
#define PEER_COPY (masters[PEER].log | masters[PEER].queue)
#else
#define PEER_COPY masters[PEER].log
#endif

/* AreaCoverage::find_covered_ticks and OwnOrderCoverage */
#ifdef SKIP_END_COMPARISON
#define MASTER_OWN (MASTER_RAN | MASTER_EXTENDED | MASTER_EXTENDED_FROM_BACKUP)
#else
#define MASTER_OWN (MASTER_RAN | MASTER_EXTENDED)
#endif
#ifdef SKIP_BOTH_MASTERS
#define IS_COVERED(log) ((log) & (PEER_FOLLOWED | MASTER_RAN | PEER_RAN))
#else
#define IS_COVERED(log) \
  (((log) & PEER_FOLLOWED) || (((log) & PEER_RAN) && ((log) & MASTER_OWN)) || \
   (((log) & MASTER_RAN) && ((log) & PEER_EXTENDED)))
#endif
#define IS_TRUTHFUL(log) (!is_required || ((log) & ENTRY) || !IS_COVERED(log))

/* MergedHistory::are_logs_merged */
#ifdef SKIP_MERGE_AFTER_RESTART
#define IS_TRUTHFUL_ALONE(index) IS_TRUTHFUL(masters[index].log)
#else
#define IS_TRUTHFUL_ALONE(index) (!masters[index].has_merged_peer || IS_TRUTHFUL(masters[index].log))
#endif

/* The queue precedes `entries` in the log. */
inline commit_entries(index, entries) {
  masters[index].log = masters[index].log | masters[index].queue | (entries);
  masters[index].queue = 0
}

inline merge_peer_log(index) {
  commit_entries(index, masters[1 - index].log);
  masters[index].has_merged_peer = true
}

inline restart_master(index) {
  masters[index].queue = 0;
  masters[index].is_original = false;
  masters[index].has_merged_peer = false
}

inline replace_disk(index, new_extension) {
  has_disk_failed = true;
  restart_master(index);
  masters[index].log = 0;
  masters[index].extension = new_extension
}

active proctype run_area() {
  masters[MASTER].is_original = true;
  masters[MASTER].extension = MASTER_EXTENDED;
  masters[PEER].extension = PEER_EXTENDED;
  if
  :: masters[MASTER].queue = ENTRY
  :: has_dropped_entry = true; has_disk_failed = true
  fi;
  if
  :: masters[PEER].is_original = true
  :: skip
  fi;
  do
  :: d_step {
       is_audit_truthful = IS_TRUTHFUL_ALONE(MASTER) && IS_TRUTHFUL_ALONE(PEER) &&
                           IS_TRUTHFUL(masters[MASTER].log | masters[PEER].log);
       assert(is_audit_truthful)
     }
#ifdef REACH_CLOSED_GAP
  :: d_step {
       is_reached = is_required && masters[PEER].log == (ENTRY | PEER_RAN | MASTER_EXTENDED);
       assert(!is_reached)
     }
#endif
  /* AuditCopy and AuditReceipt */
  :: d_step { masters[MASTER].is_original && witness_copy_count < WITNESS_COUNT -> witness_copy_count++ }
  :: d_step { masters[MASTER].is_original && witness_receipt_count < witness_copy_count -> witness_receipt_count++ }
  :: d_step { masters[MASTER].is_original -> masters[PEER].queue = ENTRY }
  :: d_step { masters[MASTER].is_original && (PEER_COPY & ENTRY) -> has_peer_receipt = true }
  /* The trip test runs. */
  :: d_step { masters[MASTER].is_original && IS_STORED -> is_required = true }
  /* A setting is confirmed once more than two thirds of the substations have synced it. */
  :: d_step { 3 * witness_receipt_count > 2 * WITNESS_COUNT -> is_required = true }
  :: d_step { commit_entries(MASTER, 0); is_required = is_required || (masters[MASTER].log & ENTRY) }
  :: d_step { commit_entries(PEER, 0) }
  :: d_step { merge_peer_log(MASTER) }
  :: d_step { merge_peer_log(PEER) }
  /* CoverageRecorder::update_own_orders_start. The master commits a coverage entry that ends after T. */
  :: d_step {
       masters[MASTER].is_original ->
       is_required = true;
       masters[MASTER].extension = 0;
#ifdef SKIP_NEW_INTERVAL_AFTER_LOSS
       commit_entries(MASTER, MASTER_RAN)
#else
       commit_entries(MASTER, (has_dropped_entry -> 0 : MASTER_RAN))
#endif
     }
  /* AuditRecovery::is_complete. The merged logs may be those with the fewest copies. */
  :: d_step {
       !masters[MASTER].is_original ->
#ifdef SKIP_WITNESS_MERGE
       commit_entries(MASTER, masters[MASTER].extension)
#else
       commit_entries(MASTER, masters[MASTER].extension | (witness_copy_count + MERGED_WITNESS_COUNT > WITNESS_COUNT -> ENTRY : 0))
#endif
     }
  :: d_step { commit_entries(PEER, (masters[PEER].is_original -> PEER_RAN : masters[PEER].extension)) }
  /* CoverageRecorder::update_followed_interval */
  :: d_step { masters[PEER].is_original && masters[MASTER].is_original -> commit_entries(PEER, ENTRY | PEER_FOLLOWED) }
#ifdef SKIP_INCARNATION
  :: d_step { masters[PEER].is_original && !masters[MASTER].is_original -> commit_entries(PEER, PEER_FOLLOWED) }
#endif
  :: d_step { restart_master(MASTER) }
  :: d_step { restart_master(PEER) }
  :: d_step { !has_disk_failed && witness_copy_count > 0 -> has_disk_failed = true; witness_copy_count-- }
  :: d_step { !has_disk_failed -> replace_disk(PEER, 0) }
  :: d_step { !has_disk_failed -> replace_disk(MASTER, MASTER_EXTENDED_FROM_BACKUP) }
#ifdef SKIP_LOCAL_END
  /* The merged coverage entries of the refilled log count as its own. */
  :: d_step { !has_disk_failed -> replace_disk(MASTER, MASTER_EXTENDED) }
#else
  :: d_step { !has_disk_failed -> replace_disk(MASTER, 0) }
#endif
  od
}
