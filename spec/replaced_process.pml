/*
 * Peer grants of a master that has two processes, such as a frozen one and its replacement on a spare host.
 *
 * Command: spec/check.sh spec/replaced_process.pml [-DMACRO...]
 *
 * Safety (P5): no peer grant of either process, or of its watchdog, covers a tick in which either process may command.
 *
 * Assumption: the master's address delivers to one process at a time, and stays with it for MIN_MOVE_INTERVAL ticks.
 * A master on two networks has two addresses, which move together. Either may deliver nothing for any time.
 *
 * Abstractions: any datagram can carry the witnesses' grant, for LEASE_LENGTH ticks from its arrival. The peer uses
 * every grant, so the result does not rest on its knowing the later epoch. A datagram may wait in the socket, and any
 * step may be postponed, for ever. Clocks are exact; peer_grant.pml checks the guard intervals. Times are relative
 * to the present and saturate in the past, so the search covers any number of ticks, restarts and moves.
 *
 * Each of these macros breaks one rule and must make the assertion fail:
 *   SKIP_REVOCATION_LIMIT  a former holder's watchdog lease is revocable however long ago its last datagram arrived
 *   SKIP_GRANT_LIMIT       a process answers a request however long ago it arrived
 *   SKIP_SILENCE_QUARANTINE  the quarantine starts only with the process, and not when datagrams resume
 *   SPLIT_ADDRESSES        the second address stays with the first process
 * REACH_TAKEOVER fails an assertion if the second process can command after a grant of the first's watchdog.
 */

#define STAGED_LENGTH 1
#define PEER_GRANT_LENGTH 2
#define LEASE_LENGTH 2
#define QUARANTINE_LENGTH (STAGED_LENGTH + PEER_GRANT_LENGTH)
#define MIN_MOVE_INTERVAL 4
#define NOW (MIN_MOVE_INTERVAL + 1)

#ifdef SPLIT_ADDRESSES
#define SECOND_ADDRESS_OWNER 0
#else
#define SECOND_ADDRESS_OWNER address_owner
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define AGE(time) time = time - (time > 1)

typedef Process {
  byte queued_at; /* The arrival of the datagram in the socket, or 0. */
  bool ends_silence; /* That datagram arrived MIN_MOVE_INTERVAL or more after the one before. */
  byte received_at; /* The arrival of the last datagram that the process has read, or 0. */
  byte resume_at;
  byte held_until; /* Not 0 while the process is the latest holder that it knows of. */
  byte committed_until;
  bool is_revocable
}

Process processes[2];
byte address_owner, next_move_at;
/* Bit i is set if a peer grant covers tick NOW + i. */
byte granted_ticks;
bool has_commanded, has_two_holders, has_first_watchdog_granted, is_reached;
/* A temporary, zero between steps. */
byte grant_start;

#define PROCESS processes[index]
#define IS_WITHIN_LIMIT(tick) (tick <= PROCESS.received_at + STAGED_LENGTH)
#define QUARANTINE_END MAX(PROCESS.resume_at, PROCESS.queued_at + QUARANTINE_LENGTH)
#ifdef SKIP_REVOCATION_LIMIT
#define MAY_BE_REVOKED true
#else
#define MAY_BE_REVOKED IS_WITHIN_LIMIT(PROCESS.committed_until)
#endif
#ifdef SKIP_GRANT_LIMIT
#define MAY_GRANT (PROCESS.received_at != 0)
#else
#define MAY_GRANT IS_WITHIN_LIMIT(MAX(PROCESS.committed_until, NOW))
#endif
#ifdef SKIP_SILENCE_QUARANTINE
#define ENDS_SILENCE false
#else
#define ENDS_SILENCE (NOW >= PROCESS.received_at + MIN_MOVE_INTERVAL)
#endif

inline retire_epoch(index) {
  PROCESS.held_until = 0;
  PROCESS.committed_until = 0;
  PROCESS.is_revocable = false
}

inline age_times(index) {
  AGE(PROCESS.queued_at);
  AGE(PROCESS.received_at);
  AGE(PROCESS.resume_at);
  AGE(PROCESS.held_until);
  AGE(PROCESS.committed_until)
}

inline send_peer_grant(index) {
  printf("process %d grants from %d\n", index, grant_start);
  granted_ticks = granted_ticks | (((1 << PEER_GRANT_LENGTH) - 1) << grant_start >> NOW);
  PROCESS.resume_at = grant_start + PEER_GRANT_LENGTH;
  retire_epoch(index);
  grant_start = 0
}

inline run_process_step(index) {
  if
  :: d_step {
       (address_owner == index || SECOND_ADDRESS_OWNER == index) && PROCESS.queued_at == 0 ->
       PROCESS.queued_at = NOW;
       PROCESS.ends_silence = ENDS_SILENCE
     }
  :: d_step {
       PROCESS.queued_at != 0 ->
       if
       :: PROCESS.ends_silence -> PROCESS.resume_at = QUARANTINE_END; retire_epoch(index)
       :: else
       fi;
       PROCESS.received_at = PROCESS.queued_at;
       PROCESS.queued_at = 0;
       PROCESS.ends_silence = false
     }
  :: d_step { /* That datagram answered a bid, which the process sent after it had resumed. */
       PROCESS.received_at != 0 && PROCESS.received_at >= PROCESS.resume_at ->
       PROCESS.held_until = PROCESS.received_at + LEASE_LENGTH
     }
  :: d_step {
       NOW >= PROCESS.resume_at ->
       PROCESS.committed_until = NOW + STAGED_LENGTH;
       PROCESS.is_revocable = PROCESS.held_until != 0 && MAY_BE_REVOKED;
       has_commanded = has_commanded || NOW < PROCESS.held_until;
       printf("process %d commits, and holds until %d\n", index, PROCESS.held_until);
#ifdef REACH_TAKEOVER
       is_reached = index == 1 && NOW < PROCESS.held_until && has_first_watchdog_granted;
       assert(!is_reached)
#endif
     }
  :: d_step { /* Revocation by the watchdog, at the process's exit or stall. */
       PROCESS.is_revocable ->
#ifdef REACH_TAKEOVER
       has_first_watchdog_granted = index == 0;
#endif
       grant_start = PROCESS.committed_until;
       send_peer_grant(index)
     }
  :: d_step { /* A grant on the peer's request. */
       NOW >= PROCESS.resume_at && MAY_GRANT ->
       grant_start = MAX(PROCESS.committed_until, NOW);
       send_peer_grant(index)
     }
  :: d_step { /* Restart with no state. */
       PROCESS.resume_at = NOW + QUARANTINE_LENGTH;
       retire_epoch(index);
       PROCESS.queued_at = 0;
       PROCESS.ends_silence = false;
       PROCESS.received_at = 0
     }
  fi
}

init {
  /* Process 0 has long had the address. Process 1 has long been running, and has received nothing. */
  processes[0].received_at = NOW;
  do
  :: run_process_step(0)
  :: run_process_step(1)
  :: d_step {
       NOW >= next_move_at ->
       address_owner = 1 - address_owner;
       next_move_at = NOW + MIN_MOVE_INTERVAL;
       printf("the address moves to process %d\n", address_owner)
     }
  :: d_step {
       printf("next tick\n");
       has_two_holders = has_commanded && (granted_ticks & 1);
       assert(!has_two_holders);
       has_commanded = false;
       granted_ticks = granted_ticks >> 1;
       AGE(next_move_at);
       age_times(0);
       age_times(1)
     }
  od
}
