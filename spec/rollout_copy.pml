/*
 * One block of a zone that moves from area FORMER to area NEW, with two copies of the plan's directory; see
 * docs/changes.md. Checks that an armed zone is blocked if the last confirmed order was a block, and is not if that was
 * an unblock.
 *
 * rollout.pml shows that a confirmed step is stored, so here each area is one register and each step is atomic. The
 * copy is made at any time. A command runs in either directory, one at a time, and may crash between two steps. An
 * operator blocks and unblocks through either directory, and a revoked one tries to unblock. The masters may miss an
 * order that a directory saves. The model has one `begin`, and ends with a finished abort.
 *
 * Each SKIP_ macro removes one rule and must make an assertion fail.
 */

#define FORMER 0
#define NEW 1
#define ORIGINAL 0
#define MAX_ORDER_COUNT 3
#define MAX_COMMAND_COUNT 5

mtype = { planned, released, adopting, finished };

/* An order is twice its time, plus 1 for a block. 0 is no order. */
#define IS_BLOCK(order) ((order) % 2 == 1)
#define LATER(first, second) ((first) > (second) -> (first) : (second))
byte time;
byte area_orders[2];
/* The order of area NEW is a commit's copy. */
bool is_rollout_copy;
bool is_released, is_adopted;

/* RolloutState of each directory. */
mtype phases[2] = planned;
byte saved_orders[2];
bool accepts_orders[2], is_state_copied[2];
bool has_copy, is_aborted;

mtype = { none, blocked, unblocked };
mtype promise = none;
byte order_count, command_count;
bool has_blocked_trip, is_left_blocked;

#define IS_ARMED(area) (((area) == FORMER && !is_released) || ((area) == NEW && is_adopted))

#ifdef SKIP_ORIGIN_CHECK
#define IS_COPIED(directory) false
#else
#define IS_COPIED(directory) is_state_copied[directory]
#endif
#ifdef SKIP_RELEASE_CHECK
#define HAS_FOREIGN_RELEASE(directory) false
#else
#define HAS_FOREIGN_RELEASE(directory) (phases[directory] == planned && is_released)
#endif
/* RolloutProcedure::check_state_is_complete */
#define IS_COMPLETE(directory) (!IS_COPIED(directory) && !HAS_FOREIGN_RELEASE(directory))

inline sign_order(area, is_block) {
  time++;
  area_orders[area] = 2 * time + is_block
}

/* RolloutProcedure::add_setting_orders */
inline copy_order(area) {
  if
  :: IS_BLOCK(saved_orders[directory]) -> sign_order(area, 1); is_rollout_copy = area == NEW
#ifdef SKIP_REVERSAL_SOURCE
  :: !IS_BLOCK(saved_orders[directory]) && IS_BLOCK(area_orders[area]) ->
#else
  :: !IS_BLOCK(saved_orders[directory]) && IS_BLOCK(area_orders[area]) && saved_orders[directory] > area_orders[area] ->
#endif
     sign_order(area, 0); is_rollout_copy = area == NEW
  :: else
  fi
}

/* RolloutProcedure::merge_settings */
#if defined(SKIP_COPY_MERGE) || defined(SKIP_REVERSAL_SOURCE)
#define IS_REDUNDANT(area) ((area) == NEW && is_rollout_copy)
#else
#define IS_REDUNDANT(area) ((area) == NEW && is_rollout_copy && !IS_BLOCK(area_orders[area]))
#endif
inline merge_order(area, is_owner) {
  if
  :: !IS_REDUNDANT(area) && (is_owner || IS_BLOCK(area_orders[area])) ->
     saved_orders[directory] = LATER(saved_orders[directory], area_orders[area])
  :: else
  fi
}

inline begin_rollout() {
  is_released = true;
  merge_order(FORMER, true);
  phases[directory] = released; accepts_orders[directory] = true
}

inline give_order(is_block) {
  order_count++;
  time++;
  if
  :: IS_ARMED(FORMER) || IS_ARMED(NEW) ->
     area_orders[is_adopted] = 2 * time + is_block;
     is_rollout_copy = is_rollout_copy && !is_adopted;
     promise = (is_block -> blocked : unblocked)
  :: else ->
     promise = none;
     if
     :: area_orders[FORMER] = 2 * time + is_block
     :: area_orders[NEW] = 2 * time + is_block; is_rollout_copy = false
     :: skip
     fi;
     if
     :: accepts_orders[directory] && !IS_COPIED(directory) ->
        saved_orders[directory] = 2 * time + is_block;
        promise = (is_block -> blocked : unblocked)
     :: else
     fi
  fi
}

inline check_armed_zone() {
  has_blocked_trip = promise == blocked && ((IS_ARMED(FORMER) && !IS_BLOCK(area_orders[FORMER])) ||
                                            (IS_ARMED(NEW) && !IS_BLOCK(area_orders[NEW])));
  assert(!has_blocked_trip);
  /* An abort with --skip-block-check may restore a block. Three controls must show the other violation. */
#if !defined(SKIP_REVERSAL_SOURCE) && !defined(SKIP_ORIGIN_CHECK) && !defined(SKIP_RELEASE_CHECK)
  is_left_blocked = promise == unblocked && IS_ARMED(NEW) && IS_BLOCK(area_orders[NEW]);
#endif
  assert(!is_left_blocked)
}

active proctype operators() {
  bit directory;
end:
  do
  :: atomic {
       !is_aborted ->
       if
       :: directory = ORIGINAL
       :: has_copy -> directory = 1
       fi;
       if
       :: !has_copy ->
          has_copy = true;
          phases[1] = phases[ORIGINAL]; saved_orders[1] = saved_orders[ORIGINAL];
          accepts_orders[1] = accepts_orders[ORIGINAL]; is_state_copied[1] = phases[ORIGINAL] != planned
       :: order_count < MAX_ORDER_COUNT -> give_order(1)
       :: order_count < MAX_ORDER_COUNT -> give_order(0)
#ifdef SKIP_VERIFICATION
       :: order_count < MAX_ORDER_COUNT && accepts_orders[directory] ->
          order_count++; time++; saved_orders[directory] = 2 * time
#endif
       :: command_count < MAX_COMMAND_COUNT && phases[directory] != finished ->
          command_count++;
          if
          :: phases[directory] == planned && IS_COMPLETE(directory) -> begin_rollout()
          /* commit */
          :: if
             :: phases[directory] == adopting && (is_adopted || IS_COMPLETE(directory)) ->
                is_adopted = true; phases[directory] = finished
#if !defined(SKIP_ADOPTION_CHECK) && !defined(SKIP_REVERSAL_SOURCE)
             :: phases[directory] != adopting && is_adopted ->
                if
                :: is_state_copied[directory] -> saved_orders[directory] = 0
                :: !is_state_copied[directory] && IS_BLOCK(saved_orders[directory]) &&
                   saved_orders[directory] > area_orders[NEW] ->
                   sign_order(NEW, 1); is_rollout_copy = true
                :: else
                fi;
                phases[directory] = adopting; accepts_orders[directory] = false
             :: phases[directory] != adopting && !is_adopted && IS_COMPLETE(directory) ->
#else
             :: phases[directory] != adopting && (is_adopted || IS_COMPLETE(directory)) ->
#endif
                if
                :: phases[directory] == planned -> begin_rollout()
                :: else
                fi;
                if
                :: merge_order(FORMER, false)
                :: skip /* The area does not answer. */
                fi;
                merge_order(NEW, false);
                copy_order(NEW);
                if
                :: phases[directory] = adopting; accepts_orders[directory] = false
                :: skip /* A crash. */
                fi
             :: else
             fi
          /* abort; after an adoption, also with --skip-block-check */
          :: (phases[directory] != planned && IS_COMPLETE(directory)) || is_adopted ->
             if
             :: phases[directory] == planned -> merge_order(FORMER, true)
             :: else
             fi;
             merge_order(NEW, is_adopted);
             merge_order(FORMER, false);
             is_adopted = false;
             copy_order(FORMER);
             is_released = false; is_aborted = true
          fi
       :: skip
       fi;
       directory = ORIGINAL;
       check_armed_zone()
     }
  od
}
