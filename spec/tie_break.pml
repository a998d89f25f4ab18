/*
 * The votes that a master without its peer needs for a witness set; see docs/internals/authority.md. membership.pml
 * assumes that the two masters' quorums share a substation. This model checks that while one substation gains or loses
 * its vote, and the masters restart with the old or the new files at any time.
 *
 * Each SKIP_ macro removes one rule and must make the assertion fail.
 */

#define MIN_TIE_BREAK_COUNT 7
#define NO_PROPOSAL 0

/* Both versions of the files list this many voters. One of them lists a further one. */
byte common_count;
byte voter_count[2];
bool is_peer_count_equal[2];
/* The voter count in a proposal that is on its way to each master. It outlasts its sender, but not its receiver. */
byte proposal[2];
bool are_quorums_disjoint;
bool is_reached;

#ifdef SKIP_EQUAL_COUNT
#define MAY_BREAK_TIE true
#else
#define MAY_BREAK_TIE is_peer_count_equal[0]
#endif
#ifdef SKIP_STANDBY_MARGIN
#define NEEDS_MARGIN false
#else
#define NEEDS_MARGIN (!is_peer_count_equal[1])
#endif

/* Membership::count_required_votes */
#define IS_LARGE(m) (voter_count[m] >= MIN_TIE_BREAK_COUNT)
#define PRIMARY_VOTES (voter_count[0] / 2 + 1 - (IS_LARGE(0) && voter_count[0] % 2 == 0 && MAY_BREAK_TIE))
#define STANDBY_VOTES (voter_count[1] / 2 + 1 + (IS_LARGE(1) && voter_count[1] % 2 == 1 && NEEDS_MARGIN))
#define ALL_VOTERS (voter_count[0] > voter_count[1] -> voter_count[0] : voter_count[1])

inline restart_master(master) {
  if
  :: voter_count[master] = common_count
  :: voter_count[master] = common_count + 1
  fi;
  is_peer_count_equal[master] = false;
  proposal[master] = NO_PROPOSAL
}

init {
  byte self;
  atomic {
    select (common_count : 1 .. 12);
    restart_master(0);
    restart_master(1)
  }
  do
  :: atomic {
       select (self : 0 .. 1);
       if
       :: restart_master(self)
       :: proposal[1 - self] = voter_count[self]
       :: proposal[self] != NO_PROPOSAL -> is_peer_count_equal[self] = (proposal[self] == voter_count[self])
       fi;
       are_quorums_disjoint = (PRIMARY_VOTES + STANDBY_VOTES <= ALL_VOTERS);
       assert(!are_quorums_disjoint);
#ifdef REACH_HALF
       is_reached = (2 * PRIMARY_VOTES == voter_count[0]);
       assert(!is_reached)
#endif
     }
  od
}
