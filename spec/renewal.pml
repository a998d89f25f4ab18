/*
 * A rollout whose revision also replaces the zone WHOLE by FIRST and SECOND, in one area; see docs/internals/orders.md.
 * Checks that no zone trips under a confirmed block, and that a confirmed unblock arms its zone once the zone is armed.
 * The rollout may be aborted and begun again. `commit` and `abort` may crash between their confirmations, each of which
 * is one step here; rollout.pml checks their races and quorums.
 *
 * An order is its time of issue, which is positive for a block, negative for an unblock and 0 if there is none.
 *
 * Each SKIP_ macro removes one rule and must make an assertion fail.
 */

#define ORDER_BUDGET 4
#define STEP_BUDGET 3
#define WHOLE 0
#define FIRST 1
#define SECOND 2

/* The area's table, and RolloutState::orders. */
short held[3];
short saved[3];
short clock;
/* The masters have the planned files. */
bool is_deployed;
bool has_begun, is_committed;
/* What the operator may rely on for the plant of each successor: 1 for a block, -1 for its absence. */
short promise[3];
bool has_blocked_trip, is_left_blocked;

#define ENDS(reversal, block) ((reversal) < 0 && -(reversal) > (block))
#define IS_BLOCKED(zone) (held[WHOLE] > 0 || (is_deployed && held[zone] > 0))
#ifdef SKIP_RELEASE
#define IS_ARMED (is_committed || !is_deployed)
#else
#define IS_ARMED (is_committed || (!is_deployed && !has_begun))
#endif

/* SavedSettings::find_ending_reversal */
#ifdef SKIP_ALL_COUNTERPARTS
#define ENDS_FOR_WHOLE(block) (ENDS(saved[WHOLE], block) || ENDS(saved[FIRST], block) || ENDS(saved[SECOND], block))
#else
#define ENDS_FOR_WHOLE(block) (ENDS(saved[WHOLE], block) || (ENDS(saved[FIRST], block) && ENDS(saved[SECOND], block)))
#endif
#define ENDS_FOR(zone, block) (ENDS(saved[zone], block) || ENDS(saved[WHOLE], block))
/* SavedSettings::find_target_inhibition */
#define BINDS_WHOLE(zone) (saved[zone] > 0 && !ENDS_FOR_WHOLE(saved[zone]))
#define IS_WHOLE_INHIBITED (BINDS_WHOLE(WHOLE) || BINDS_WHOLE(FIRST) || BINDS_WHOLE(SECOND))
#define BINDS(source, zone) (saved[source] > 0 && !ENDS_FOR(zone, saved[source]))
#define IS_INHIBITED(zone) (BINDS(WHOLE, zone) || BINDS(zone, zone))

inline sign_order(zone, sign) { clock++; held[zone] = sign * clock }

/* RolloutProcedure::add_setting_order */
inline sign_planned_setting(zone) {
  if
#ifdef SKIP_SUCCESSOR_COPY
  :: BINDS(zone, zone) -> sign_order(zone, 1)
#else
  :: IS_INHIBITED(zone) -> sign_order(zone, 1)
#endif
  :: !IS_INHIBITED(zone) && held[zone] > 0 && ENDS_FOR(zone, held[zone]) -> sign_order(zone, -1)
  :: else
  fi
}

/* RolloutProcedure::merge_settings. After `begin`, it takes only blocks. */
inline merge_blocks() {
  for (zone : WHOLE .. SECOND) {
    if
    :: held[zone] > 0 && held[zone] > saved[zone] && held[zone] > -saved[zone] -> saved[zone] = held[zone]
    :: else
    fi
  }
  zone = 0
}

active proctype run_commands() {
  byte order_count, step_count, zone;
  short sign;
end:
  do
  /* An order with the running files, outside a rollout. */
  :: atomic {
       order_count < ORDER_BUDGET && !has_begun && !is_deployed && !is_committed ->
       order_count++;
       if :: sign = 1 :: sign = -1 fi;
       sign_order(WHOLE, sign);
       promise[FIRST] = sign;
       promise[SECOND] = sign;
       sign = 0
     }
  /* An order with the plan's directory, in a rollout. A master that runs its target may store it too. */
  :: atomic {
       order_count < ORDER_BUDGET && has_begun ->
       order_count++;
       if :: sign = 1 :: sign = -1 fi;
       select(zone : FIRST .. SECOND);
       if :: is_deployed -> sign_order(zone, sign) :: clock++ fi;
       saved[zone] = sign * clock;
       promise[zone] = sign;
       /* A block may bind all of WHOLE after an abort. SavedSettings::is_applied_by_abort */
       if
       :: sign > 0 && promise[FIRST + SECOND - zone] < 0 -> promise[FIRST + SECOND - zone] = 0
#ifndef SKIP_ABORT_CHECK
       :: sign < 0 && IS_WHOLE_INHIBITED -> promise[zone] = 0
#endif
       :: else
       fi;
       sign = 0;
       zone = 0
     }
  :: atomic { has_begun -> is_deployed = !is_deployed }
  /* begin */
  :: atomic {
       !has_begun && !is_committed && step_count < STEP_BUDGET ->
       has_begun = true;
       saved[WHOLE] = held[WHOLE];
       merge_blocks()
     }
  /* commit */
  :: atomic {
       has_begun && is_deployed && step_count < STEP_BUDGET ->
       step_count++;
       merge_blocks();
       if :: sign_planned_setting(FIRST) :: goto crashed fi;
       if :: sign_planned_setting(SECOND) :: goto crashed fi;
#ifndef SKIP_INHERITED_REVERSAL
       /* RolloutProcedure::add_inherited_reversals */
       if
       :: held[WHOLE] > 0 && (ENDS_FOR(FIRST, held[WHOLE]) || ENDS_FOR(SECOND, held[WHOLE])) -> sign_order(WHOLE, -1)
       :: else
       fi;
#endif
       if :: has_begun = false; is_committed = true :: skip fi;
crashed:
       skip
     }
  /* abort */
  :: atomic {
       has_begun && !is_deployed && step_count < STEP_BUDGET ->
       step_count++;
       merge_blocks();
       if
       :: IS_WHOLE_INHIBITED ->
          sign_order(WHOLE, 1);
#ifndef SKIP_WIDENED_COPY
          /* RolloutProcedure::save_widened_copies */
          saved[WHOLE] = clock
#endif
#ifdef SKIP_CARRIED_REVERSAL
       :: !IS_WHOLE_INHIBITED && held[WHOLE] > 0 -> sign_order(WHOLE, -1)
#else
       :: !IS_WHOLE_INHIBITED && (saved[WHOLE] < 0 || saved[FIRST] < 0 || saved[SECOND] < 0) -> sign_order(WHOLE, -1)
#endif
       :: else
       fi;
       if
       :: has_begun = false; saved[WHOLE] = 0; saved[FIRST] = 0; saved[SECOND] = 0
       :: skip
       fi
     }
  :: d_step {
       IS_ARMED && ((promise[FIRST] > 0 && !IS_BLOCKED(FIRST)) || (promise[SECOND] > 0 && !IS_BLOCKED(SECOND))) ->
       has_blocked_trip = true;
       assert(!has_blocked_trip)
     }
/* Without that rule both assertions fail, and its negative control expects the first. */
#ifndef SKIP_ALL_COUNTERPARTS
  :: d_step {
       IS_ARMED && !has_begun &&
       ((promise[FIRST] < 0 && IS_BLOCKED(FIRST)) || (promise[SECOND] < 0 && IS_BLOCKED(SECOND))) ->
       is_left_blocked = true;
       assert(!is_left_blocked)
     }
#endif
  od
}
