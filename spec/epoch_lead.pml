/*
 * Epochs across a backward step of all clocks, for two masters and three substations; see docs/internals/authority.md.
 *
 * Time advances in rounds. Each clock steps back by STEP in a round of its own choice, and is then distrusted for one
 * round. In the first FAILURE_ROUNDS rounds, up to FAILURE_BUDGET nodes restart, one substation may be cut off, and any
 * trusted master may start an epoch, which any of the substations adopt. grants.pml shows that the terms are
 * disjoint. Then the network heals. With FAULTY_REPORTS no clock steps, and one substation reports any epoch.
 *
 * LOG_MODES is the set of ways in which a restarted node may read its highest epoch: at once (1), only after the last
 * failure (2), or never, because its log is lost or the epoch was not synced (4). All three together take 9 minutes.
 *
 * Each SKIP_ macro removes one rule or assumption and must make an assertion fail.
 */

#ifndef FAILURE_BUDGET
#define FAILURE_BUDGET 5
#endif
#ifndef LOG_MODES
#define LOG_MODES 4
#endif
#ifndef STEP
#define STEP 6
#endif
#ifndef FAILURE_ROUNDS
#define FAILURE_ROUNDS 4
#endif
#define LAST_ROUND (FAILURE_ROUNDS + 4)
#define MAY_FAIL (now > 1 && now <= FAILURE_ROUNDS)
/* kMaxSingleReportLead */
#define SINGLE_REPORT_LEAD 3
#define NONE 5
#define CUT_NODE 4

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MEDIAN(a, b, c) MAX(MIN(a, b), MIN(MAX(a, b), c))
#define CLOCK(node) (has_stepped[node] -> now : now + STEP)
#define EPOCH_TIME(node) (CLOCK(node) + lead[node])
#define IS_REACHABLE(node) (node != CUT_NODE || !is_cut)
#define AGREES(node, other) (IS_REACHABLE(node) && IS_REACHABLE(other) && has_stepped[node] == has_stepped[other])

/* Nodes 0 and 1 are the masters. */
bool has_stepped[5], is_settling[5], is_trusted[5];
byte lead[5], highest_epoch[5], current_epoch[5];
/* The epoch in a log that the node has yet to read. */
byte unread_epoch[5];
/* The number of the latest leader term that a substation has adopted since its start. */
byte adopted_term[5];
byte now = 1, failure_budget = FAILURE_BUDGET;
bool is_cut;
byte holder = NONE, held_epoch, term, latest_epoch;
/* Some node that knew `latest_epoch` has restarted without reading it from its log. */
bool has_lost_knowledge;
/* The one command that is under way. */
byte command_epoch, command_term, command_time;
bool has_epoch_fallen, has_stale_execution, is_blind, is_lead_inflated;
byte m, n;
hidden byte required[5], target, source;

/* EpochLead::update_lead */
inline update_lead() {
  for (source : 0 .. 4) {
    required[source] = MAX(lead[source], (highest_epoch[source] < CLOCK(m) -> 0 : highest_epoch[source] + 1 - CLOCK(m)));
    required[source] = (source == m || AGREES(m, source) || source < 2 -> required[source] : 0);
#ifdef SKIP_DISTRUSTED_REPORTS
    required[source] = (source == m || is_trusted[source] -> required[source] : 0);
#endif
  }
#ifdef FAULTY_REPORTS
  required[2] = now;
#endif
  target = MAX(required[m], MEDIAN(required[2], required[3], required[4]));
#ifndef SKIP_PEER_REPORT
  target = MAX(target, required[1 - m]);
#endif
  for (source : 2 .. 4) {
#ifdef SKIP_SINGLE_REPORT_LIMIT
    target = MAX(target, required[source])
#else
    target = MAX(target, (required[source] <= SINGLE_REPORT_LEAD -> required[source] : 0))
#endif
  }
#ifndef SKIP_FRESH_EPOCH
  holder = (holder == m && target > lead[m] -> NONE : holder);
#endif
  lead[m] = target;
#ifdef FAULTY_REPORTS
  is_lead_inflated = is_lead_inflated || target > SINGLE_REPORT_LEAD
#endif
}

/* SubstationAuthority::on_epoch_lead and resume_at */
inline follow_masters() {
  target = MAX((is_trusted[0] && AGREES(0, n) -> lead[0] : 0), (is_trusted[1] && AGREES(1, n) -> lead[1] : 0));
#ifdef SKIP_LOWER_LEAD
  target = MAX(target, lead[n]);
#endif
  if
  :: target < lead[n] || (!is_trusted[n] && current_epoch[n] > CLOCK(n) + target) -> current_epoch[n] = 0
  :: else
  fi;
  lead[n] = target
}

inline update_trust() {
  for (m : 0 .. 1) {
    is_trusted[m] = !is_settling[m] && AGREES(m, 2) + AGREES(m, 3) + AGREES(m, 4) >= 2;
    holder = (holder == m && !is_trusted[m] -> NONE : holder)
  }
  for (m : 0 .. 1) {
    if
    :: is_trusted[m] -> update_lead()
    :: else
    fi
  }
  for (n : 2 .. 4) {
    if
    :: !is_settling[n] && ((is_trusted[0] && AGREES(0, n)) || (is_trusted[1] && AGREES(1, n))) ->
       follow_masters();
       is_trusted[n] = true
    :: else
    fi
  }
  skip
}

/* An epoch may fall only if nodes have lost what they knew, and then below none that two substations or a master know. */
inline start_epoch() {
  holder = m;
  held_epoch = EPOCH_TIME(m);
  term++;
  target = MEDIAN((AGREES(m, 2) -> highest_epoch[2] : 0), (AGREES(m, 3) -> highest_epoch[3] : 0),
                  (AGREES(m, 4) -> highest_epoch[4] : 0));
  has_epoch_fallen = has_epoch_fallen || held_epoch <= MAX(target, MAX(highest_epoch[0], highest_epoch[1])) ||
                     (held_epoch <= latest_epoch && !has_lost_knowledge);
  highest_epoch[m] = MAX(highest_epoch[m], held_epoch);
  latest_epoch = held_epoch
}

#define CAN_ADOPT(node) (holder != NONE && is_trusted[node] && AGREES(holder, node) && \
                         current_epoch[node] <= held_epoch && held_epoch <= EPOCH_TIME(node))

inline adopt_epoch() {
  current_epoch[n] = held_epoch;
  highest_epoch[n] = MAX(highest_epoch[n], held_epoch);
  adopted_term[n] = term
}

/* The command passes its deadline and has its evidence only while the receiver's clock shows the time of its issue. */
inline deliver_command() {
  for (n : 2 .. 4) {
    has_stale_execution = has_stale_execution ||
        (is_trusted[n] && command_time == CLOCK(n) && command_epoch >= current_epoch[n] &&
         command_term < adopted_term[n])
  }
  n = 0;
#ifndef SKIP_DATAGRAM_LIFETIME
  /* No datagram is under way for the size of the step. */
  if
  :: now >= STEP -> command_time = 0; command_epoch = 0; command_term = 0
  :: else
  fi;
#endif
  skip
}

inline disturb_node() {
  if
  :: has_stepped[n] || now < FAILURE_ROUNDS
#ifdef FAULTY_REPORTS
  :: else
#else
  :: !has_stepped[n] && now > 1 -> has_stepped[n] = true; is_settling[n] = true;
#ifndef SKIP_DISCARD_AT_STEP
     current_epoch[n] = 0
#endif
#endif
  fi;
  if
  :: skip
  :: failure_budget > 0 && MAY_FAIL ->
     failure_budget--;
     if
     :: (LOG_MODES & 1) || highest_epoch[n] == 0
#ifdef SKIP_STORED_EPOCH
        ; highest_epoch[n] = 0
#endif
     :: (LOG_MODES & 6) && highest_epoch[n] > 0 ->
        has_lost_knowledge = has_lost_knowledge || highest_epoch[n] >= latest_epoch;
        if
        :: LOG_MODES & 4
        :: LOG_MODES & 2 -> unread_epoch[n] = MAX(unread_epoch[n], highest_epoch[n])
        fi;
        highest_epoch[n] = 0
     fi;
     is_settling[n] = true;
     lead[n] = 0; current_epoch[n] = 0; adopted_term[n] = 0
  fi;
  if
  :: now > FAILURE_ROUNDS + 1 -> highest_epoch[n] = MAX(highest_epoch[n], unread_epoch[n]); unread_epoch[n] = 0
  :: else
  fi;
  is_trusted[n] = is_trusted[n] && !is_settling[n]
}

init {
  do
  :: now > LAST_ROUND -> break
  :: atomic {
       now <= LAST_ROUND ->
       if
       :: is_cut = false
       :: MAY_FAIL -> is_cut = true
       fi;
       for (n : 0 .. 4) { disturb_node() }
       skip;
       d_step { update_trust() }
       if
       :: is_trusted[0] && (holder == NONE || (MAY_FAIL && term < 2)) -> d_step { m = 0; start_epoch() }
       :: is_trusted[1] && now > 1 && (holder == NONE || (MAY_FAIL && term < 2)) -> d_step { m = 1; start_epoch() }
       :: holder != NONE || (!is_trusted[0] && !is_trusted[1])
       fi;
       for (n : 2 .. 4) {
         if
         :: CAN_ADOPT(n) -> d_step { adopt_epoch() }
         :: !CAN_ADOPT(n) || MAY_FAIL
         fi
       }
       skip;
       d_step {
         deliver_command();
         is_blind = now == LAST_ROUND && !(CAN_ADOPT(2) && CAN_ADOPT(3) && CAN_ADOPT(4));
         if
         :: holder != NONE && term == 1 && now == 1 ->
            command_epoch = held_epoch; command_term = term; command_time = CLOCK(holder)
         :: else
         fi;
         for (n : 0 .. 4) { is_settling[n] = false }
         m = 0; n = 0; now++
       }
       assert(!has_epoch_fallen);
       assert(!has_stale_execution);
       assert(!is_blind);
       assert(!is_lead_inflated)
     }
  od
}
