/*
 * The orders on plant that more than one zone id or area covers; see docs/internals/orders.md. Checks that no zone trips
 * under a confirmed block, and that a confirmed unblock arms its zone.
 *
 * A revision splits the zone WHOLE into KEPT, which has its id, and ADDED. One operator gives orders in sequence, before
 * and after the deployment, and a command may crash between any two steps. The substation learns each order at any time,
 * and keeps a confirmed one across a restart, as rollout.pml checks. It also serves a neighboring area, whose
 * breaker-failure stage trips an inner breaker, and it recovers the orders of the two areas separately.
 *
 * Each SKIP_ macro removes one rule and must make an assertion fail.
 */

#define ORDER_BUDGET 4
#define WHOLE 0
#define KEPT 1
#define ADDED 2
#define OWN_AREA 3

/* OperatorOrder::zone_generation separates the settings of WHOLE and KEPT. */
#ifdef SKIP_GENERATION
#define SETTING(target) ((target) == KEPT -> WHOLE : (target))
#else
#define SETTING(target) (target)
#endif

/* Whether the latest order on each setting is a block: at the masters, at the substation, and on a quorum's disks. */
bool issued[4];
bool held[4];
bool stored[4];
/* The operator may rely on a block of this successor or area. */
bool is_promised[4];
bool is_deployed;
bool has_recovered_own_area = true;
bool has_blocked_trip, is_left_blocked, is_reached;

/* OrderTable::update_blocks. Both successors are one zone until the deployment. */
#ifdef SKIP_INHERITANCE
#define IS_BLOCKED(zone) (held[SETTING(zone)] || (held[WHOLE] && ((zone) == KEPT || !is_deployed)))
#else
#define IS_BLOCKED(zone) (held[WHOLE] || (is_deployed && held[SETTING(zone)]))
#endif

/* OrderReceiver::knows_orders and OrderReceiver::is_withheld_by_own_area */
#if defined(SKIP_OWN_AREA_ORDERS)
#define CAN_NEIGHBOR_TRIP true
#elif defined(SKIP_OWN_AREA_RECOVERY)
#define CAN_NEIGHBOR_TRIP (!held[OWN_AREA])
#else
#define CAN_NEIGHBOR_TRIP (has_recovered_own_area && !held[OWN_AREA])
#endif

inline confirm_order(setting, is_block) {
  issued[setting] = is_block;
  d_step { held[setting] = is_block; stored[setting] = is_block }
}

/* lift_inherited_orders */
inline lift_inherited_order(other) {
  if
  :: issued[WHOLE] ->
#if defined(SKIP_COPY_CONFIRMATION)
     issued[SETTING(other)] = true;
#elif !defined(SKIP_COPY)
     confirm_order(SETTING(other), true);
#endif
     confirm_order(WHOLE, false)
  :: else
  fi
}

bool is_crash_due;

active proctype give_orders() {
  byte order_count, target;
end:
  do
  :: atomic { order_count < ORDER_BUDGET -> order_count++; select(target : WHOLE .. OWN_AREA) }
     {
       if
       /* The masters reject a successor before the deployment. Older files name WHOLE at any time. */
       :: target == WHOLE ->
          confirm_order(WHOLE, true);
          d_step { is_promised[KEPT] = true; is_promised[ADDED] = true }
       :: target == OWN_AREA || (target != WHOLE && is_deployed) ->
          confirm_order(SETTING(target), true);
          is_promised[target] = true
       :: target == OWN_AREA ->
          is_promised[target] = false;
          confirm_order(target, false)
       :: (target == KEPT || target == ADDED) && is_deployed ->
          is_promised[target] = false;
#ifndef SKIP_LIFTING
          lift_inherited_order(KEPT + ADDED - target);
#endif
          confirm_order(SETTING(target), false);
          d_step { is_left_blocked = issued[WHOLE] || issued[SETTING(target)]; assert(!is_left_blocked) }
#ifdef REACH_SINGLE_BLOCK
          is_reached = is_promised[ADDED] && !IS_BLOCKED(KEPT);
          assert(!is_reached)
#endif
       :: else
       fi
     } unless { is_crash_due };
     skip;
     d_step { is_crash_due = false; target = 0 }
  od
}

active proctype environment() {
  byte setting;
end:
  do
  :: is_crash_due = true
  :: is_deployed = true
  :: atomic { select(setting : WHOLE .. OWN_AREA); held[setting] = issued[setting]; setting = 0 }
  /* A restart with an empty disk. The zones of the own area trip nothing until it has recovered. */
  :: d_step { has_recovered_own_area = false; held[OWN_AREA] = false }
  :: d_step {
       for (setting : WHOLE .. OWN_AREA) { held[setting] = stored[setting] }
       setting = 0;
       has_recovered_own_area = true
     }
  :: d_step {
       (is_promised[KEPT] && !IS_BLOCKED(KEPT)) || (is_promised[ADDED] && !IS_BLOCKED(ADDED)) ||
       (is_promised[OWN_AREA] && CAN_NEIGHBOR_TRIP) ->
       has_blocked_trip = true;
       assert(!has_blocked_trip)
     }
  od
}
