/*
 * Bids, grants and epochs of two masters and three witnesses; see docs/internals/authority.md.
 *
 * Time advances in rounds, and a grant lasts two of them. In the first FAILURE_ROUNDS rounds, up to FAILURE_BUDGET
 * failures occur: a lost bid or answer, a paused master, a needless timeout, a shortened grant, or a restart with no
 * state. Then the network heals, although one master may stay dead, and one witness may stay dead or report the
 * largest epoch for ever.
 *
 * With MAX_GRANT_LENGTH above 2, the masters request any length up to that, anew in each of the first rounds.
 *
 * With UNEQUAL_LEADS, the epochs of one master are three rounds ahead, which no other node learns. Only exclusion holds.
 *
 * Each SKIP_ macro removes one rule and must make an assertion fail.
 */

#ifndef FAILURE_BUDGET
#define FAILURE_BUDGET 3
#endif
#define FAILURE_ROUNDS 4
#define RECOVERY_ROUNDS 10
#define LAST_ROUND (FAILURE_ROUNDS + RECOVERY_ROUNDS + 2)
#define GRANT_LENGTH 2
#ifndef MAX_GRANT_LENGTH
#define MAX_GRANT_LENGTH GRANT_LENGTH
#endif
#define BID_TIMEOUT 2
#define VACANCY_TIMEOUT 4
#define NO_MASTER 2
#define MAX_EPOCH 255

#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* make_serial; the initial epochs are from the two rounds before the first. */
#define MAKE_EPOCH(round, master) (2 * (round + 1) + master)
#define HAS_MAJORITY(predicate) (predicate(0) + predicate(1) + predicate(2) >= 2)

typedef Bid { byte epoch; bool holds_authority; byte time_to_live }
typedef Grant { byte epoch; byte from; byte until; byte highest_epoch }
typedef Witness {
  Bid bids[2];
  Grant grant;
  bool is_confirmed;
  byte vacant_rounds;
  byte quarantined_until;
  /* What any substation may have received: for each round from now and each master, the epoch that can start. */
  byte announced[2 * MAX_GRANT_LENGTH]
}
typedef Master { byte epoch; byte granted_until; bool is_bidding; Grant answers[3] }

Witness witnesses[3];
Master masters[2];
byte now = 1;
byte requested_length;
byte failure_budget = FAILURE_BUDGET;
byte dead_master = NO_MASTER;
bool is_witness_dead, is_witness_faulty;
bool is_paused[2];
byte highest_held_epoch;
bool has_two_holders, has_epoch_fallen, has_holder;
byte w, m;
hidden byte selected, held_epoch, offset;

#define WITNESS witnesses[w]
#define MASTER masters[m]
#define GRANTEE (WITNESS.grant.epoch % 2)
#define IS_BIDDING(master) (WITNESS.bids[master].time_to_live > 0)
#define IS_CLAIMING(master) (WITNESS.bids[master].time_to_live == BID_TIMEOUT && WITNESS.bids[master].holds_authority)
#define IS_RUNNING(master) (!is_paused[master] && dead_master != master)
#define IS_OWN(witness) (MASTER.answers[witness].epoch == MASTER.epoch)
#define IS_HEARD(witness) (MASTER.answers[witness].highest_epoch > 0)
#define CAN_START(witness) (IS_HEARD(witness) && MASTER.answers[witness].highest_epoch <= MASTER.epoch)
#define CAN_CONTINUE(witness) (IS_OWN(witness) && MASTER.answers[witness].from <= MASTER.granted_until)
#define STARTS(witness) \
  (IS_OWN(witness) && CAN_START(witness) && MASTER.answers[witness].from <= now && now < MASTER.answers[witness].until)
#define CONTINUES(witness) (CAN_CONTINUE(witness) && MASTER.granted_until < MASTER.answers[witness].until)
#define ANNOUNCES(witness) (witnesses[witness].announced[m] == WITNESS.announced[m])
#define SET_GRANT(target, new_epoch, new_from, new_until, new_highest_epoch) \
  target.epoch = new_epoch; target.from = new_from; target.until = new_until; target.highest_epoch = new_highest_epoch

inline inject_failure() {
  now <= FAILURE_ROUNDS && failure_budget > 0 -> failure_budget--
}

inline set_bid(target, new_epoch, new_holds_authority, new_time_to_live) {
  target.epoch = new_epoch;
  target.holds_authority = new_holds_authority;
  target.time_to_live = new_time_to_live
}

/* Witness::resume_at */
inline restart_witness() {
#ifdef SKIP_QUARANTINE
  WITNESS.quarantined_until = now;
#elif defined(SKIP_LONGEST_QUARANTINE)
  WITNESS.quarantined_until = now + GRANT_LENGTH - 1;
#else
  WITNESS.quarantined_until = now + MAX_GRANT_LENGTH - 1;
#endif
  SET_GRANT(WITNESS.grant, 0, 0, 0, MAKE_EPOCH(WITNESS.quarantined_until, 0));
#if defined(SKIP_EPOCH_FLOOR) || defined(SKIP_QUARANTINE)
  WITNESS.grant.highest_epoch = 1;
#endif
  set_bid(WITNESS.bids[0], 0, false, 0);
  set_bid(WITNESS.bids[1], 0, false, 0);
  WITNESS.is_confirmed = false;
  WITNESS.vacant_rounds = 0
}

/* BidArbiter::select_master */
inline select_master() {
  if
  :: IS_BIDDING(1 - GRANTEE) && (!IS_BIDDING(GRANTEE) || (IS_CLAIMING(1 - GRANTEE) && now > WITNESS.grant.from)
#ifndef SKIP_VACANCY_TIMEOUT
         || (GRANTEE == 1 && WITNESS.vacant_rounds == VACANCY_TIMEOUT)
#endif
     ) -> selected = 1 - GRANTEE
  :: else -> selected = GRANTEE
  fi
}

/* Witness::update_grant */
inline update_grant(extension) {
#define BID WITNESS.bids[selected]
  if
  :: IS_BIDDING(selected) && BID.epoch == WITNESS.grant.epoch ->
#ifdef SKIP_MONOTONIC_END
     WITNESS.grant.until = (BID.time_to_live == BID_TIMEOUT -> now + extension : WITNESS.grant.until);
#else
     WITNESS.grant.until = MAX(WITNESS.grant.until, (BID.time_to_live == BID_TIMEOUT -> now + extension : 0));
#endif
     WITNESS.is_confirmed = WITNESS.is_confirmed || (IS_CLAIMING(selected) && WITNESS.grant.from <= now)
  :: IS_BIDDING(selected) && BID.epoch != WITNESS.grant.epoch && WITNESS.grant.until <= now + requested_length &&
     (BID.epoch >= WITNESS.grant.highest_epoch || BID.holds_authority) ->
     WITNESS.vacant_rounds = (selected == GRANTEE -> WITNESS.vacant_rounds : 0);
     WITNESS.is_confirmed = false;
#ifdef SKIP_GRANT_EXPIRY
     WITNESS.grant.until = now;
#endif
     SET_GRANT(WITNESS.grant, BID.epoch, MAX(WITNESS.grant.until, now), now + requested_length,
               MAX(WITNESS.grant.highest_epoch, BID.epoch))
  :: else
  fi;
  for (offset : 0 .. MAX_GRANT_LENGTH - 1) {
    if
    :: WITNESS.grant.from <= now + offset && now + offset < WITNESS.grant.until &&
       (WITNESS.grant.highest_epoch <= WITNESS.grant.epoch || WITNESS.is_confirmed) ->
       WITNESS.announced[2 * offset + GRANTEE] = WITNESS.grant.epoch
    :: else
    fi
  }
  skip
}

inline run_witness() {
  for (m : 0 .. 1) {
    if
    :: IS_RUNNING(m) && MASTER.is_bidding ->
       if
       :: d_step {
            set_bid(WITNESS.bids[m], MASTER.epoch, (now < MASTER.granted_until), BID_TIMEOUT);
            WITNESS.vacant_rounds = (IS_CLAIMING(m) -> 0 : WITNESS.vacant_rounds)
          }
       :: inject_failure()
       fi
    :: else
    fi
  }
  if
  :: d_step { select_master(); update_grant(requested_length) }
  :: inject_failure(); d_step { select_master(); update_grant(GRANT_LENGTH - 1) }
  :: inject_failure(); d_step { selected = 1 - GRANTEE; update_grant(requested_length) }
  fi;
  for (m : 0 .. 1) {
    if
    :: IS_RUNNING(m) ->
       if
       :: d_step {
            SET_GRANT(MASTER.answers[w], WITNESS.grant.epoch, WITNESS.grant.from, WITNESS.grant.until,
                      (w == 0 && is_witness_faulty -> MAX_EPOCH : MAX(WITNESS.grant.highest_epoch, 1)))
          }
       :: inject_failure()
       fi
    :: else
    fi
  }
  m = 0
}

/* LeaderTerm::count_grants and MasterAuthority::update_epoch. The timeout is kContestedEpochTimeout. */
inline update_master(is_timeout_due) {
  if
  :: HAS_MAJORITY(STARTS) -> MASTER.granted_until = MAX(MASTER.granted_until, now + 1)
  :: else
  fi;
  do
  :: HAS_MAJORITY(CONTINUES) -> MASTER.granted_until++
  :: else -> break
  od;
  MASTER.is_bidding = HAS_MAJORITY(IS_HEARD);
  selected = MAX(MASTER.answers[0].highest_epoch, MAX(MASTER.answers[1].highest_epoch, MASTER.answers[2].highest_epoch));
  if
  :: MASTER.is_bidding && now >= MASTER.granted_until && selected > MASTER.epoch &&
     (MASTER.epoch == 0 || is_timeout_due || !(HAS_MAJORITY(CAN_START) || HAS_MAJORITY(CAN_CONTINUE))) ->
#ifdef SKIP_EPOCH_FROM_CLOCK
     MASTER.epoch = (selected + 1 + (selected + 1 + m) % 2) % (MAX_EPOCH + 1);
#elif defined(UNEQUAL_LEADS)
     MASTER.epoch = MAKE_EPOCH(now + 3 * m, m);
#else
     MASTER.epoch = MAKE_EPOCH(now, m);
#endif
     MASTER.granted_until = 0
  :: else
  fi
}

inline record_held_epoch(value) {
  has_two_holders = has_two_holders || (held_epoch != 0 && held_epoch % 2 != value % 2);
  has_epoch_fallen = has_epoch_fallen || value < highest_held_epoch;
  held_epoch = MAX(held_epoch, value)
}

/* An epoch is held if its master believes so, or if any substation could release a decision under it. */
inline record_holders() {
  held_epoch = 0;
  has_holder = false;
  for (m : 0 .. 1) {
    if
    :: now < MASTER.granted_until -> record_held_epoch(MASTER.epoch); has_holder = has_holder || dead_master != m
    :: else
    fi;
    for (w : 0 .. 1) {
      if
      :: WITNESS.announced[m] != 0 && HAS_MAJORITY(ANNOUNCES) -> record_held_epoch(WITNESS.announced[m])
      :: else
      fi
    }
  }
  highest_held_epoch = MAX(highest_held_epoch, held_epoch)
}

inline advance_time() {
  for (w : 0 .. 2) {
    for (m : 0 .. 1) {
      if
      :: WITNESS.bids[m].time_to_live > 1 -> WITNESS.bids[m].time_to_live--
      :: else -> set_bid(WITNESS.bids[m], 0, false, 0)
      fi;
      for (offset : 1 .. MAX_GRANT_LENGTH - 1) {
        WITNESS.announced[2 * offset - 2 + m] = WITNESS.announced[2 * offset + m]
      }
      WITNESS.announced[2 * MAX_GRANT_LENGTH - 2 + m] = 0;
      SET_GRANT(MASTER.answers[w], 0, 0, 0, 0);
      is_paused[m] = false
    }
    WITNESS.vacant_rounds = WITNESS.vacant_rounds + (WITNESS.vacant_rounds < VACANCY_TIMEOUT)
  }
  w = 0;
  m = 0;
  requested_length = 0;
  now++
}

inline inject_node_failures() {
  for (m : 0 .. 1) {
    if
    :: skip
    :: inject_failure(); is_paused[m] = true
    :: inject_failure(); MASTER.epoch = 0; MASTER.granted_until = 0; MASTER.is_bidding = false
    :: now == FAILURE_ROUNDS && dead_master == NO_MASTER -> dead_master = m
    fi
  }
  if
  :: skip
  :: now == FAILURE_ROUNDS -> is_witness_dead = true
  :: now == FAILURE_ROUNDS -> is_witness_faulty = true
  fi
}

/* Either master holds authority at the start, and the other has a standing bid. */
inline select_initial_holder() {
  select (m : 0 .. 1);
  MASTER.epoch = 2 + m;
  MASTER.granted_until = now + 1;
  MASTER.is_bidding = true;
  masters[1 - m].epoch = 3 + m;
  masters[1 - m].is_bidding = true;
  for (w : 0 .. 2) {
    SET_GRANT(WITNESS.grant, MASTER.epoch, now, now + 1, MASTER.epoch)
  }
}

init {
  atomic { select_initial_holder() }
  do
  :: now > LAST_ROUND -> break
  :: atomic {
       now <= LAST_ROUND ->
       if
       :: requested_length = GRANT_LENGTH
       :: MAX_GRANT_LENGTH > GRANT_LENGTH && now <= FAILURE_ROUNDS ->
          select (requested_length : (GRANT_LENGTH + 1) .. MAX_GRANT_LENGTH)
       fi;
       inject_node_failures();
       for (w : 0 .. 2) {
         if
         :: skip
         :: inject_failure(); d_step { restart_witness() }
         fi;
         if
         :: now >= WITNESS.quarantined_until && !(w == 0 && is_witness_dead) -> run_witness()
         :: else
         fi
       }
       for (m : 0 .. 1) {
         if
         :: IS_RUNNING(m) ->
            if
            :: d_step { update_master(false) }
            :: now <= FAILURE_ROUNDS -> d_step { update_master(true) }
            fi
         :: else
         fi
       }
       skip;
       d_step { record_holders(); advance_time() }
       assert(!has_two_holders);
#ifndef UNEQUAL_LEADS
       assert(!has_epoch_fallen);
       assert(has_holder || now <= FAILURE_ROUNDS + RECOVERY_ROUNDS)
#endif
     }
  od
}
