# Fault injection into unmodified daemons

## Problem

A run must kill a master between its last required frame and its last send, a span of some tens of microseconds, and
must step clocks, stall disks and lose unsynced writes. The daemons that it tests are the ones that ship, and a run
has no root.

## Options

Only the chosen one was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Test switches in the daemons | They would ship, or the tested program would differ from the shipped one |
| The emulator kills the master when it sees the command | The master has by then sent the rest and may have logged the decision. Dropping those datagrams hides the former only |
| `ptrace` or seccomp notification | Two context switches for each system call, and `clock_gettime` makes none |
| Time namespaces | They do not offset CLOCK_REALTIME |
| FUSE or device-mapper for disks | Privileges |
| **A preloaded library with a shared page** | Chosen. While idle it adds a read of shared memory to each call |

## Details that mattered

- The clock error has two slots and a version instead of a sequence lock, so that a real-time reader never spins on a
  writer that it has preempted.
- A `pause` trigger blocks on a flag instead of raising SIGSTOP, because the launcher's SIGCONT could come first and
  leave the master stopped for good.
- A stall blocks writes as well as syncs. Otherwise the commit would already be in the page cache, and a kill during
  the stall would keep it.
- `nm` shows that Debian's SQLite imports `pwrite64`, `ftruncate64`, `fdatasync` and `unlink`. The library keeps the old
  contents of each changed range until the next sync, and only in scenarios with a power loss. An end-to-end test
  checks that a stalled master's decisions are gone afterwards and come back from its peer.
- During a power-loss restart, a `wabp decisions` that was reading the log died of SIGBUS. The probable cause, not
  reproduced, is that the undo truncated the mapped WAL index. A restart now unlinks that file first.
- The first trigger never fired: the detector ignores relayed datagrams by their sender, and the library had not been
  given the master's identifier. A unit test caught it.
- `PR_SET_PDEATHSIG` in every child removes all processes even after SIGKILL of the launcher, which `posix_spawn` cannot
  arrange. Hence `clone` with `CLONE_VFORK`.
- A run with two areas never started: each shard reported readiness for its own area only, so tie substations were
  never counted.
