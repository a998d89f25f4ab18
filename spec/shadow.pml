/*
 * The shadow mode of one zone beside that of its area, and the breaker-failure timer that a shadow trip starts; see
 * docs/commissioning.md. Checks that a zone's confirmed shadow mode lasts until its own reversal, and that a
 * breaker-failure stage executes only a whole timeout after a trip signal.
 *
 * An operator gives up to ORDER_BUDGET orders in sequence. A substation learns the latest order on each setting at any
 * time, and keeps a confirmed one across a restart, as rollout.pml checks. The master may command at any time.
 *
 * Each SKIP_ macro removes one rule and must make the assertion fail.
 */

#define ORDER_BUDGET 4
#define TIMEOUT 2
#define AREA 0
#define ZONE 1

typedef Order {
  byte time;
  bool is_on
}

mtype = { stopped, shadow, real }

Order issued[2];
Order held[2];
Order confirmed[2];
byte order_count;
mtype timer = stopped;
byte timer_age;
/* 0 without a trip signal, otherwise 1 plus its age. */
byte signal_age;
bool has_shadowed_trip;
bool has_needless_stage;
bool is_reached;

#ifdef SKIP_OWN_ORDER
#define IS_LIFTED (!held[AREA].is_on && held[AREA].time > held[ZONE].time)
#else
#define IS_LIFTED false
#endif
#define IS_SHADOW (held[AREA].is_on || (held[ZONE].is_on && !IS_LIFTED))
#define IS_BINDING(setting) (confirmed[setting].is_on && confirmed[setting].time == issued[setting].time)

inline copy_order(target, source) {
  target.time = source.time;
  target.is_on = source.is_on
}

inline execute_first_stage() {
  if
  :: IS_SHADOW && timer == stopped -> timer = shadow; timer_age = 0
  :: IS_SHADOW && timer != stopped
  :: else ->
    has_shadowed_trip = IS_BINDING(AREA) || IS_BINDING(ZONE);
    assert(!has_shadowed_trip);
    signal_age = (signal_age == 0 -> 1 : signal_age);
#ifdef SKIP_TIMER_RESTART
    timer_age = (timer == stopped -> 0 : timer_age);
#else
    timer_age = (timer == real -> timer_age : 0);
#endif
    timer = real
  fi
}

inline execute_failure_stage() {
  /* The stage is a zone of its own, which only the area's shadow mode covers. */
#ifdef SKIP_SHADOW_TIMER
  if
  :: !held[AREA].is_on ->
#else
  if
  :: !held[AREA].is_on && timer == real ->
#endif
    has_needless_stage = signal_age <= TIMEOUT;
    assert(!has_needless_stage);
#ifdef REACH_STAGE
    is_reached = true;
    assert(!is_reached)
#endif
  :: else
  fi
}

active proctype explore_steps() {
  byte setting;
end:
  do
  :: atomic {
      select(setting : AREA .. ZONE);
      if
      :: order_count < ORDER_BUDGET ->
        order_count++;
        issued[setting].time = order_count;
        if
        :: issued[setting].is_on = true
        :: issued[setting].is_on = false
        fi
      :: copy_order(held[setting], issued[setting])
      :: copy_order(confirmed[setting], held[setting])
      fi;
      setting = 0
    }
  :: atomic { true -> execute_first_stage() }
  :: atomic { timer != stopped && timer_age == TIMEOUT -> execute_failure_stage() }
  :: atomic {
      timer_age = (timer != stopped && timer_age < TIMEOUT -> timer_age + 1 : timer_age);
      signal_age = (signal_age > 0 && signal_age <= TIMEOUT -> signal_age + 1 : signal_age)
    }
  :: atomic {
      /* A restart. */
      copy_order(held[AREA], confirmed[AREA]);
      copy_order(held[ZONE], confirmed[ZONE]);
      timer = stopped;
      timer_age = 0
    }
  od
}
