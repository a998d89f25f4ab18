/*
 * Appointment of witness sets; see docs/internals/authority.md. Checks that whenever both masters have an appointed set,
 * the two sets require a majority of one common member list. grants.pml shows that they then never both hold authority.
 *
 * Voters 0 and 1 are the masters. Voter 2 is a substation that is in both of two majorities of the area's substations.
 * There are three member lists, and a witness set is a bit set of them. In each round, for ever, any voter may restart
 * with no state, adopt any list and issue a lease. A master may use any lease that was issued since its own restart.
 *
 * Each SKIP_ macro removes one rule and must make the assertion fail.
 */

#define LEASE_LENGTH 2
#define SUBSTATION 2

/* Times count rounds from now. */
typedef Voter { byte members = 1; byte previous_members; byte previous_until; byte until; byte quarantined_until }
/* For each round, a bit for each witness set that a lease supports. */
typedef Support { byte sets[LEASE_LENGTH] }
typedef Master { Support voters[3] }

Voter voters[3];
Master masters[2];
bool are_sets_disjoint;
hidden byte master, voter, round, set, required, supported;

#define IS_SUPPORTED(m, v, s) ((masters[m].voters[v].sets[0] >> (s)) & 1)
#ifdef SKIP_MASTER_QUARANTINE
#define CAN_COUNT_SUBSTATIONS(m) true
#else
#define CAN_COUNT_SUBSTATIONS(m) (voters[m].quarantined_until == 0)
#endif
/* Membership::compute_appointed_until */
#define IS_APPOINTED(m, s) \
  (IS_SUPPORTED(m, m, s) && (IS_SUPPORTED(m, 1 - m, s) || (CAN_COUNT_SUBSTATIONS(m) && IS_SUPPORTED(m, SUBSTATION, s))))
#define SUPERSET(s) ((((s) & required) == required) << (s))
#define DECREMENT(time) time = time - (time > 0)

/* Voter::adopt_witnesses */
inline adopt_witnesses(new_members) {
  d_step {
    voters[self].previous_until == 0 && voters[self].members != new_members ->
    voters[self].previous_members = voters[self].members;
    voters[self].members = new_members;
#ifndef SKIP_JOINT_QUORUM
    voters[self].previous_until = voters[self].until
#endif
  }
}

/* Voter::extend_lease and get_supported_until */
inline extend_lease() {
  voters[self].until = LEASE_LENGTH;
  for (round : 0 .. LEASE_LENGTH - 1) {
    required = voters[self].members | (round < voters[self].previous_until -> voters[self].previous_members : 0);
    supported = SUPERSET(1) | SUPERSET(2) | SUPERSET(3) | SUPERSET(4) | SUPERSET(5) | SUPERSET(6);
    masters[0].voters[self].sets[round] = masters[0].voters[self].sets[round] | supported;
    masters[1].voters[self].sets[round] = masters[1].voters[self].sets[round] | supported
  }
  skip
}

inline restart_voter() {
  voters[self].members = 1;
  voters[self].previous_members = 0;
  voters[self].previous_until = 0;
  voters[self].until = 0;
  voters[self].quarantined_until = LEASE_LENGTH;
  for (voter : 0 .. 2) {
    for (round : 0 .. LEASE_LENGTH - 1) {
      if
      :: self != SUBSTATION -> masters[self].voters[voter].sets[round] = 0
      :: else
      fi
    }
  }
  skip
}

inline advance_time() {
  for (voter : 0 .. 2) {
    DECREMENT(voters[voter].previous_until);
    DECREMENT(voters[voter].until);
    DECREMENT(voters[voter].quarantined_until);
    voters[voter].previous_members = (voters[voter].previous_until > 0 -> voters[voter].previous_members : 0);
    for (master : 0 .. 1) {
      masters[master].voters[voter].sets[0] = masters[master].voters[voter].sets[1];
      masters[master].voters[voter].sets[1] = 0
    }
  }
  skip
}

inline compare_sets() {
  for (set : 1 .. 6) {
    are_sets_disjoint = are_sets_disjoint || (IS_APPOINTED(0, set) && IS_APPOINTED(1, 7 - set))
  }
  assert(!are_sets_disjoint)
}

inline run_voter() {
  if
  :: d_step { restart_voter() }
  :: skip
  fi;
  if
  :: adopt_witnesses(1)
  :: adopt_witnesses(2)
  :: adopt_witnesses(4)
  :: skip
  fi;
  if
  :: d_step { self != SUBSTATION || voters[self].quarantined_until == 0 -> extend_lease() }
  :: skip
  fi
}

init {
  byte self;
  do
  :: atomic {
       select (self : 0 .. 1);
       run_voter();
       self = 1 - self;
       run_voter();
       self = SUBSTATION;
       run_voter();
       skip;
       d_step { compare_sets(); advance_time() }
     }
  od
}
