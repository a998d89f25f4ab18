/*
 * Peer grants, their renewal, the watchdog and the witnesses' grants, for two masters.
 *
 * Command: spec/check.sh spec/peer_grant.pml [-DMACRO...]
 *
 * Safety (P5): no tick permits a command or a release of both masters, and each permitted command or release has a
 * higher epoch than every earlier one of the other master.
 *
 * Abstractions: the witness majority is one witness that does not restart (grants.pml checks the majority).
 * A node may use or ignore any grant that was sent, which covers loss, delay, reordering and a watchdog that outlives
 * its master. A command is a staged decision that expires after one tick. Any step may be postponed for ever, which
 * covers stalls. A master may grant, and a watchdog revoke, at any time. Clocks differ by up to CLOCK_SKEW (0 or 1)
 * ticks. The search is bounded by LAST_TICK, EPOCH_BUDGET and RESTART_BUDGET. Liveness is not checked.
 *
 * Each of these macros breaks one rule and must make an assertion fail:
 *   SKIP_STAGED_HORIZON    staging does not raise committed_until to the decision's deadline
 *   SKIP_FIXED_INTERVAL    the watchdog computes the interval from a clock value read after it set the flag
 *   SKIP_EPOCH_RETIREMENT  the granter resumes its old epoch when the peer grant ends
 *   SKIP_EPOCH_FLOOR       the peer grant is valid for epochs below the granter's
 *   SKIP_CLOCK_FLOOR       a master's own grant excludes only its present epoch, which is 0 after a restart
 *   SKIP_EPOCH_DELAY       the granter selects its next epoch before the peer grant ends
 *   SKIP_RESTART_HORIZON   a restarted master waits PEER_GRANT_LENGTH only
 *   SKIP_CLOCK_GUARD       peer grants have no guard interval (needs CLOCK_SKEW=1)
 *   SKIP_RENEWAL_WAIT      a renewal does not postpone the granter's next epoch
 *   SKIP_RENEWAL_OWNER     a watchdog renews too, and so cannot postpone the epoch of a restarted master
 *   SKIP_TRUNCATION_FLAG   a watchdog extends its grant after the master has truncated it
 *   SKIP_TRUNCATION_WAIT   a master that truncates its watchdog's grant does not wait for the part already granted
 * ONLY_EXCLUSION omits the assertion on the order of epochs.
 * Each REACH_ macro fails an assertion when its state is reachable, to exclude a vacuous result:
 *   REACH_FAST_RELEASE     a release under a peer grant while the witness still grants the granter
 *   REACH_RENEWAL          a release that only a renewal permits
 *   REACH_EXTENSION        a watchdog extends its grant
 *   REACH_RETURN           authority returns to the first holder
 */

#ifndef LAST_TICK
#define LAST_TICK 7
#endif
#ifndef EPOCH_BUDGET
#define EPOCH_BUDGET 2
#endif
#ifndef RESTART_BUDGET
#define RESTART_BUDGET 1
#endif
#ifndef CLOCK_SKEW
#define CLOCK_SKEW 0
#endif
#ifdef SKIP_CLOCK_GUARD
#define PEER_GUARD 0
#else
#define PEER_GUARD CLOCK_SKEW
#endif
#define STAGED_LENGTH 2
#define PEER_GRANT_LENGTH (2 + CLOCK_SKEW)
#define WITNESS_GRANT_LENGTH 4
#ifdef SKIP_RESTART_HORIZON
#define RESTART_WAIT (PEER_GRANT_LENGTH + PEER_GUARD)
#else
#define RESTART_WAIT (STAGED_LENGTH + PEER_GRANT_LENGTH + PEER_GUARD)
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define CLOCK(m) (now + masters[m].clock_offset)

typedef PeerGrant { byte floor_epoch; byte from; byte until }
typedef Master {
  byte clock_offset;
  byte epoch;
  byte resume_at;
  byte committed_until; /* The atomic word of the shared page. */
  byte pending_floor_epoch; /* SKIP_FIXED_INTERVAL: the watchdog has set the flag and has not read the clock. */
  byte staged_epoch[STAGED_LENGTH + 1]; /* Indexed by deadline - 1 - now. */
  PeerGrant sent_grant;
  bool is_renewable; /* The running process sent the grant itself. */
  byte grant_limit; /* The watchdog may extend its grant up to this tick. */
  bool is_revoked; /* The running process shares the page of that grant. */
  byte first_until; /* REACH_RENEWAL: the end of the grant before its renewals. */
  byte witness_epoch[WITNESS_GRANT_LENGTH]; /* Indexed by tick - now. */
  byte highest_used_epoch
}

Master masters[2];
byte now = 2;
byte epoch_budget = EPOCH_BUDGET;
byte restart_budget = RESTART_BUDGET;
byte run_epoch, run_from, run_until;
/* Temporaries, zero between steps. */
byte tick_index, master_index, offset, value;
byte used_epoch[2];
bool has_two_holders, has_epoch_fallen, is_reached;

#define MASTER masters[master_index]
#define PEER masters[1 - master_index]
#ifdef SKIP_EPOCH_FLOOR
#define EXCEEDS_FLOOR true
#else
#define EXCEEDS_FLOOR (value > PEER.sent_grant.floor_epoch)
#endif
#define IS_PEER_GRANTED \
  (EXCEEDS_FLOOR && PEER.sent_grant.from + PEER_GUARD <= now + offset && now + offset < PEER.sent_grant.until)
#define CAN_COMMIT(m) (masters[m].epoch != 0 && CLOCK(m) >= masters[m].resume_at)
#ifdef SKIP_EPOCH_DELAY
#define CAN_SELECT_EPOCH(m) true
#else
#define CAN_SELECT_EPOCH(m) (CLOCK(m) >= masters[m].resume_at)
#endif
#ifdef SKIP_RENEWAL_OWNER
#define CAN_RENEW(m) (CLOCK(m) < masters[m].resume_at)
#else
#define CAN_RENEW(m) (CLOCK(m) < masters[m].resume_at && masters[m].is_renewable)
#endif
#define IS_USABLE_EPOCH (value == MASTER.epoch || value == MASTER.staged_epoch[0] || value == MASTER.staged_epoch[1])

#define IS_BELOW(value, epoch) (epoch == 0 || value < epoch)
#define IS_BELOW_EPOCHS(value, master) \
  (value < 2 * now && IS_BELOW(value, master.epoch) && IS_BELOW(value, master.staged_epoch[0]) && IS_BELOW(value, master.staged_epoch[1]))

inline send_peer_grant(m, new_floor_epoch, new_from) {
  masters[m].sent_grant.floor_epoch = new_floor_epoch;
  masters[m].sent_grant.from = new_from;
  masters[m].sent_grant.until = new_from + PEER_GRANT_LENGTH;
#ifdef REACH_RENEWAL
  masters[m].first_until = masters[m].sent_grant.until;
#endif
  printf("tick %d: master %d grants epochs above %d from %d until %d\n", now, m, new_floor_epoch, new_from,
         masters[m].sent_grant.until)
}

inline retire_epoch(m) {
#ifdef SKIP_EPOCH_RETIREMENT
  skip
#else
  masters[m].epoch = 0
#endif
}

/* The witness may switch to a bid at any time, and never grants a tick twice. */
inline grant_bid(m, bid_epoch) {
  d_step {
    bid_epoch >= run_epoch && run_until + (bid_epoch != run_epoch) * CLOCK_SKEW < now + WITNESS_GRANT_LENGTH ->
    run_from = (bid_epoch == run_epoch -> run_from : MAX(now, run_until + CLOCK_SKEW));
    run_epoch = bid_epoch;
    run_until = now + WITNESS_GRANT_LENGTH;
    for (tick_index : 0 .. WITNESS_GRANT_LENGTH - 1) {
      masters[m].witness_epoch[tick_index] = (now + tick_index >= run_from -> run_epoch : masters[m].witness_epoch[tick_index])
    }
    tick_index = 0;
    printf("tick %d: the witness grants epoch %d from %d until %d\n", now, run_epoch, run_from, run_until)
  }
}

inline run_master_step(m) {
  if
  :: d_step { /* A heartbeat permits commands in this tick, even if a revocation follows. */
       CAN_COMMIT(m) && masters[m].staged_epoch[masters[m].clock_offset + 1] != masters[m].epoch ->
       masters[m].committed_until = MAX(masters[m].committed_until, CLOCK(m) + 1);
       masters[m].staged_epoch[masters[m].clock_offset] = masters[m].epoch;
       printf("tick %d: master %d may command under epoch %d\n", now, m, masters[m].epoch)
     }
  :: d_step {
       CAN_COMMIT(m) ->
#ifndef SKIP_STAGED_HORIZON
       masters[m].committed_until = CLOCK(m) + STAGED_LENGTH;
#endif
       for (tick_index : 0 .. masters[m].clock_offset) {
         masters[m].staged_epoch[tick_index] = (masters[m].staged_epoch[tick_index] == masters[m].epoch -> 0 : masters[m].staged_epoch[tick_index])
       }
       tick_index = 0;
       masters[m].staged_epoch[masters[m].clock_offset + STAGED_LENGTH - 1] = masters[m].epoch;
       printf("tick %d: master %d stages under epoch %d\n", now, m, masters[m].epoch)
     }
  :: d_step { /* A new epoch is derived from the clock. */
       epoch_budget > 0 && 2 * CLOCK(m) + m > masters[m].epoch && CAN_SELECT_EPOCH(m) ->
       epoch_budget--;
       masters[m].epoch = 2 * CLOCK(m) + m;
       masters[m].committed_until = MAX(masters[m].committed_until, CLOCK(m));
       printf("tick %d: master %d selects epoch %d\n", now, m, masters[m].epoch)
     }
  :: d_step { /* Revocation by the watchdog. */
       CAN_COMMIT(m) ->
#ifdef SKIP_FIXED_INTERVAL
       printf("tick %d: the watchdog of master %d sets the flag\n", now, m);
       masters[m].pending_floor_epoch = masters[m].epoch;
       masters[m].committed_until = MAX(CLOCK(m), masters[m].committed_until);
#else
       send_peer_grant(m, masters[m].epoch, masters[m].committed_until);
       masters[m].grant_limit = masters[m].sent_grant.until;
       masters[m].sent_grant.until--;
       masters[m].is_revoked = true;
#endif
       retire_epoch(m);
       masters[m].is_renewable = false;
       masters[m].resume_at = masters[m].committed_until + PEER_GRANT_LENGTH + PEER_GUARD
     }
  :: d_step { /* The watchdog extends its grant, even after a restart of the master. */
       masters[m].grant_limit != 0 ->
       masters[m].sent_grant.until = masters[m].grant_limit;
       masters[m].grant_limit = 0;
       masters[m].is_revoked = false;
#ifdef REACH_EXTENSION
       is_reached = true;
       assert(!is_reached);
#endif
       printf("tick %d: the watchdog of master %d extends its grant\n", now, m)
     }
  :: d_step { /* The master truncates that grant, and resumes at its present end. */
       masters[m].is_revoked ->
#ifndef SKIP_TRUNCATION_FLAG
       masters[m].grant_limit = 0;
#endif
       masters[m].is_revoked = false;
#ifdef SKIP_TRUNCATION_WAIT
       masters[m].resume_at = CLOCK(m);
#else
       masters[m].resume_at = masters[m].sent_grant.until + PEER_GUARD;
#endif
       printf("tick %d: master %d truncates its watchdog's grant\n", now, m)
     }
#ifdef SKIP_FIXED_INTERVAL
  :: d_step {
       masters[m].pending_floor_epoch != 0 ->
       value = MAX(CLOCK(m), masters[m].committed_until);
       send_peer_grant(m, masters[m].pending_floor_epoch, value);
       masters[m].pending_floor_epoch = 0;
       value = 0
     }
#endif
  :: d_step { /* A master grants on its peer's request. It needs no epoch, and reads its own clock. */
       CLOCK(m) >= masters[m].resume_at ->
       value = MAX(masters[m].committed_until, CLOCK(m));
#ifdef SKIP_CLOCK_FLOOR
       send_peer_grant(m, masters[m].epoch, value);
#else
       send_peer_grant(m, 2 * CLOCK(m) + m, value);
#endif
       value = 0;
       retire_epoch(m);
       masters[m].is_renewable = true;
       masters[m].grant_limit = 0;
       masters[m].is_revoked = false;
       masters[m].resume_at = masters[m].sent_grant.until + PEER_GUARD
     }
  :: d_step { /* The process that granted renews before it resumes. The floor and the start stay. */
       CAN_RENEW(m) && masters[m].sent_grant.until != 0 && masters[m].sent_grant.until < CLOCK(m) + PEER_GRANT_LENGTH ->
       masters[m].sent_grant.until = CLOCK(m) + PEER_GRANT_LENGTH;
#ifndef SKIP_RENEWAL_WAIT
       masters[m].resume_at = (masters[m].is_renewable -> masters[m].sent_grant.until + PEER_GUARD : masters[m].resume_at);
#endif
       printf("tick %d: master %d renews its grant until %d\n", now, m, masters[m].sent_grant.until)
     }
  :: d_step { /* Restart with no state. */
       restart_budget > 0 ->
       restart_budget--;
       masters[m].is_revoked = false;
       masters[m].is_renewable = false;
       masters[m].epoch = 0;
       masters[m].resume_at = CLOCK(m) + RESTART_WAIT;
       printf("tick %d: master %d restarts\n", now, m)
     }
  :: grant_bid(m, masters[m].epoch)
  :: grant_bid(m, masters[m].staged_epoch[0])
  :: grant_bid(m, masters[m].staged_epoch[1])
  fi
}

/* Evaluates every release that a substation with a clock offset of 0 to CLOCK_SKEW could make in this tick. */
inline check_releases() {
  for (master_index : 0 .. 1) {
    for (offset : 0 .. CLOCK_SKEW) {
      for (tick_index : offset .. STAGED_LENGTH) {
        value = MASTER.staged_epoch[tick_index];
        if
        :: value != 0 && (MASTER.witness_epoch[offset] == value || IS_PEER_GRANTED) ->
           printf("tick %d: command or release of master %d, epoch %d\n", now, master_index, value);
           used_epoch[master_index] = MAX(used_epoch[master_index], value);
#ifndef ONLY_EXCLUSION
           has_epoch_fallen = value <= PEER.highest_used_epoch;
           assert(!has_epoch_fallen);
#endif
#if defined(REACH_FAST_RELEASE)
           is_reached = PEER.witness_epoch[offset] != 0 && MASTER.witness_epoch[offset] == 0;
#elif defined(REACH_RENEWAL)
           is_reached = MASTER.witness_epoch[offset] != value && now + offset >= PEER.first_until;
#elif defined(REACH_RETURN)
           is_reached = master_index == 0 && PEER.highest_used_epoch != 0 && MASTER.highest_used_epoch != 0;
#endif
           assert(!is_reached)
        :: else
        fi
      }
    }
  }
  has_two_holders = used_epoch[0] != 0 && used_epoch[1] != 0;
  assert(!has_two_holders)
}

inline advance_time() {
  now++;
  for (master_index : 0 .. 1) {
    MASTER.highest_used_epoch = MAX(MASTER.highest_used_epoch, used_epoch[master_index]);
    used_epoch[master_index] = 0;
    for (tick_index : 0 .. STAGED_LENGTH - 1) { MASTER.staged_epoch[tick_index] = MASTER.staged_epoch[tick_index + 1] }
    MASTER.staged_epoch[STAGED_LENGTH] = 0;
    /* The remaining statements also clear the values that no later step can use, to reduce the state count. */
    for (tick_index : 0 .. WITNESS_GRANT_LENGTH - 2) {
      value = MASTER.witness_epoch[tick_index + 1];
      MASTER.witness_epoch[tick_index] = (IS_USABLE_EPOCH -> value : 0)
    }
    MASTER.witness_epoch[WITNESS_GRANT_LENGTH - 1] = 0;
    MASTER.committed_until = MAX(MASTER.committed_until, now - 1);
    if
    :: MAX(MASTER.sent_grant.until, MASTER.grant_limit) <= now ->
       MASTER.grant_limit = 0; MASTER.is_revoked = false;
       MASTER.sent_grant.floor_epoch = 0; MASTER.sent_grant.from = 0; MASTER.sent_grant.until = 0;
       MASTER.is_renewable = false
    :: else -> MASTER.sent_grant.from = MAX(MASTER.sent_grant.from, now - CLOCK_SKEW)
    fi;
    MASTER.resume_at = (MASTER.resume_at <= now && MASTER.sent_grant.until == 0 -> 0 : MASTER.resume_at)
  }
  for (master_index : 0 .. 1) {
#ifndef REACH_RETURN
    MASTER.highest_used_epoch = (IS_BELOW_EPOCHS(MASTER.highest_used_epoch, PEER) -> 0 : MASTER.highest_used_epoch);
#endif
    MASTER.committed_until = (MASTER.epoch == 0 && MASTER.pending_floor_epoch == 0 -> 0 : MASTER.committed_until)
  }
  run_epoch = (IS_BELOW_EPOCHS(run_epoch, masters[0]) && IS_BELOW_EPOCHS(run_epoch, masters[1]) &&
               run_until + CLOCK_SKEW <= now -> 1 : run_epoch);
  run_from = MAX(run_from, now - CLOCK_SKEW);
  run_until = MAX(run_until, now - CLOCK_SKEW)
}

init {
  atomic {
#if CLOCK_SKEW
    if
    :: masters[0].clock_offset = 1
    :: masters[1].clock_offset = 1
    :: skip
    fi;
#endif
    /* The witness's run is for epoch 2 of master 0, and master 1 bids epoch 3. */
    masters[0].epoch = 2; masters[0].committed_until = now;
    masters[1].epoch = 3; masters[1].committed_until = now;
    run_epoch = 2; run_from = now; run_until = now
  }
  do
  :: run_master_step(0)
  :: run_master_step(1)
  :: d_step {
       now <= LAST_TICK ->
       check_releases();
       if
       :: now < LAST_TICK -> advance_time()
       :: else -> used_epoch[0] = 0; used_epoch[1] = 0
       fi;
       tick_index = 0; master_index = 0; offset = 0; value = 0
     }
  od
}
