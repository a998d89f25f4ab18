/*
 * The move of one zone from area FORMER to area NEW; see docs/changes.md. Checks that the zone never trips
 * under a confirmed block, and that a finished commit or abort arms it if nobody has blocked it.
 *
 * An order table is a bit set. Of each area's voters, the model has the two that any two write quorums share. One
 * further substation has the zone's breaker. It may get either area's files at any time, restarts with only the orders
 * that a quorum has stored, and learns each adopt as soon as that is signed. Every order goes to a master that knows
 * nothing but what it merges from the quorum. `wabp rollout` may crash between any two steps, and is then run again,
 * with any subcommand. One `wabp block` runs at the same time, from the plan's directory or from another one.
 * rollout_copy.pml adds reversals, a revoked key and copies of the directory.
 *
 * With OUTDATED_FILES, area FORMER starts with files from before the running ones, in which the zone has another id.
 * Its nodes get the running files together, at any time. After an abort, a later revision may return that id.
 *
 * Each SKIP_ macro removes one rule and must make the assertion fail.
 */

#ifdef SKIP_DISK_QUORUM
#define LOST_DISK_BUDGET 2
#else
#define LOST_DISK_BUDGET 1
#endif
#define VOTER_COUNT 2
#if defined(SKIP_OUTDATED_RELEASE) || defined(SKIP_SAVED_RELEASE)
#define OUTDATED_FILES
#endif

#define FORMER 0
#define NEW 1
#define BLOCK 1
#define RELEASE 2
#define ADOPT 4
#define OUTDATED_RELEASE 8
#define OUTDATED_ADOPT 16

/* RolloutPhase */
mtype = { planned, released, adopting, restoring, finished }

mtype phase = planned;
/* RolloutState::orders has the block. */
bool is_block_saved;
/* RolloutState::accepts_orders */
bool accepts_orders;
bool is_directory_locked;
/* RolloutState::orders has the release of the outdated id. */
bool is_release_saved;
#ifdef OUTDATED_FILES
bool runs_outdated_id = true;
#else
bool runs_outdated_id;
#endif

byte voter_tables[2 * VOTER_COUNT];
/* The orders that a write quorum of each area has stored, and that every recovery therefore finds. */
byte stored_orders[2];
byte breaker_tables[2];
/* The area whose files the breaker's substation runs. */
bit breaker_area = FORMER;
byte lost_disk_count;
bool is_block_issued, is_block_confirmed, has_blocked_trip, is_left_unarmed, is_reached;

/* OrderTable::update_zone_inhibition. An abort's adopt follows the release. Its revoke is RELEASE in area NEW. */
#define HAS(table, order) (((table) & (order)) != 0)
#ifdef SKIP_OWNERSHIP_ID
#define IS_ADOPTED_IN_NEW(table) (!HAS(table, RELEASE))
#else
#define IS_ADOPTED_IN_NEW(table) (HAS(table, ADOPT) && !HAS(table, RELEASE))
#endif
#define IS_ADOPTED_IN_FORMER(table) \
  (runs_outdated_id -> !HAS(table, OUTDATED_RELEASE) || HAS(table, OUTDATED_ADOPT) \
                     : !HAS(table, RELEASE) || HAS(table, ADOPT))
#define IS_ADOPTED(area, table) \
  (((area) == FORMER && IS_ADOPTED_IN_FORMER(table)) || ((area) == NEW && IS_ADOPTED_IN_NEW(table)))
#define RELEASES (RELEASE | (is_release_saved -> OUTDATED_RELEASE : 0))
#ifdef SKIP_SAVED_RELEASE
#define ADOPTS(area) (ADOPT | ((area) == FORMER && runs_outdated_id -> OUTDATED_ADOPT : 0))
#else
#define ADOPTS(area) (ADOPT | ((area) == FORMER && is_release_saved -> OUTDATED_ADOPT : 0))
#endif
#define CAN_TRIP (IS_ADOPTED(breaker_area, breaker_tables[breaker_area]) && !HAS(breaker_tables[breaker_area], BLOCK))

inline store_at_voter(area, order, voter) {
  d_step {
    voter_tables[area * VOTER_COUNT + voter] = voter_tables[area * VOTER_COUNT + voter] | order;
#ifndef SKIP_MERGE_BEFORE_COUNT
    view = view | voter_tables[area * VOTER_COUNT + voter];
#endif
  }
}

/* OrderReplicator::update_confirmation, up to the write quorum. `view` is then the master's table. */
inline store_order(area, order) {
#ifdef SKIP_MERGE_BEFORE_COUNT
  view = stored_orders[area];
#else
  view = 0;
#endif
  if
  :: store_at_voter(area, order, 0); store_at_voter(area, order, 1)
  :: store_at_voter(area, order, 1); store_at_voter(area, order, 0)
  fi;
  stored_orders[area] = stored_orders[area] | order
}

/* The rest of a confirmation. */
inline apply_at_breaker(area, order) {
  d_step { breaker_area == area -> breaker_tables[area] = breaker_tables[area] | order }
}

/* RolloutProcedure::arm_zones */
inline arm_zone(area, next_phase) {
  if
  :: phase != next_phase ->
     if
     :: is_block_saved ->
#ifdef SKIP_COPY_CONFIRMATION
        skip
#else
        store_order(area, BLOCK);
        apply_at_breaker(area, BLOCK)
#endif
     :: else
     fi;
#ifdef SKIP_CLOSING
     phase = next_phase
#else
     d_step { phase = next_phase; accepts_orders = false }
#endif
  :: else
  fi;
  breaker_tables[area] = breaker_tables[area] | ADOPTS(area);
  store_order(area, ADOPTS(area));
  atomic {
    apply_at_breaker(area, ADOPTS(area));
    phase = finished;
    accepts_orders = false;
    is_left_unarmed = !is_block_issued && !CAN_TRIP;
    assert(!is_left_unarmed)
  }
}

bool is_crash_due;

active proctype rollout() {
  byte view;
  /* The model has one adopt for each area, so no commit follows the abort of a commit. */
  bool is_new_released;
end:
  do
  :: atomic { phase != finished -> is_directory_locked = true }
     {
       if
       /* begin */
       :: phase == planned ->
#ifndef SKIP_OUTDATED_RELEASE
          is_release_saved = is_release_saved || runs_outdated_id;
#endif
          store_order(FORMER, RELEASES);
#ifndef SKIP_RELEASE_AT_BREAKER
          apply_at_breaker(FORMER, RELEASES);
#endif
          d_step { is_block_saved = HAS(view, BLOCK); phase = released; accepts_orders = !is_release_saved }
       /* commit */
       :: (phase == released || phase == adopting) && !is_new_released -> arm_zone(NEW, adopting)
       /* abort */
       :: phase == adopting ->
          is_new_released = true;
#ifndef SKIP_ABORT_RELEASE
          store_order(NEW, RELEASE);
#endif
          d_step { is_block_saved = is_block_saved || HAS(view, BLOCK); phase = released }
       :: phase == released || phase == restoring -> arm_zone(FORMER, restoring)
       fi
     } unless { is_crash_due };
     skip;
     d_step {
       is_crash_due = false; is_directory_locked = false; view = 0
     }
  od
}

active proctype block() {
  byte view;
  bit area;
  is_block_issued = true;
  if
  :: if
     :: area = FORMER
     :: area = NEW
     fi;
     store_order(area, BLOCK);
     if
#ifdef SKIP_MOVED_ANSWER
     :: true ->
#else
     :: IS_ADOPTED(area, view) ->
#endif
end_confirmation:
        atomic { apply_at_breaker(area, BLOCK); is_block_confirmed = true; view = 0 }
     :: view = 0
     fi
  /* No master that answers runs the zone, although another area confirms the block of a shared breaker. */
  ::
#ifdef SKIP_COMPLETENESS
     is_block_confirmed = true
#else
     skip
#endif
  fi;
  /* add_operator_order */
end_saving:
  atomic {
#ifdef SKIP_LOCK
    accepts_orders ->
#else
    !is_directory_locked && accepts_orders ->
#endif
    is_block_saved = true;
    is_block_confirmed = true
  }
}

active proctype environment() {
  byte voter;
end:
  do
  :: d_step { is_directory_locked && !is_crash_due -> is_crash_due = true }
  :: d_step { breaker_area = 1 - breaker_area; breaker_tables[breaker_area] = stored_orders[breaker_area] }
  :: d_step { breaker_tables[breaker_area] = stored_orders[breaker_area] }
  :: atomic {
       lost_disk_count < LOST_DISK_BUDGET ->
       lost_disk_count++;
       select(voter : 0 .. 3);
       voter_tables[voter] = stored_orders[voter / VOTER_COUNT];
       voter = 0
     }
  :: d_step { is_block_confirmed && CAN_TRIP -> has_blocked_trip = true; assert(!has_blocked_trip) }
#ifdef OUTDATED_FILES
  :: d_step { runs_outdated_id -> runs_outdated_id = false }
  :: d_step {
       phase == finished && HAS(stored_orders[FORMER], ADOPT) && breaker_area == FORMER ->
       runs_outdated_id = true;
       is_left_unarmed = !is_block_issued && !CAN_TRIP;
       assert(!is_left_unarmed)
     }
#endif
#ifdef REACH_MOVED_BLOCK
  :: d_step {
       phase == finished && breaker_area == NEW && is_block_confirmed && HAS(stored_orders[FORMER], BLOCK) ->
       is_reached = true;
       assert(!is_reached)
     }
#endif
  od
}
