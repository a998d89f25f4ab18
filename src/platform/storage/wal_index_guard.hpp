#pragma once

// SQLite maps `log.sqlite-shm` into memory, so an access after its truncation raises SIGBUS. The guard replaces such a
// mapping by zeros, and fails each of SQLite's writes until the mapping is gone, because they may depend on those
// zeros.

namespace wabp {

/// Installs the guard in this process, and unblocks SIGBUS in this thread. Call it before a thread uses SQLite.
void guard_wal_indexes();

/// Returns whether SQLite still uses a replaced mapping. Its connections must then be closed without a checkpoint, and
/// what they have read is invalid.
bool has_lost_wal_index();

}  // namespace wabp
