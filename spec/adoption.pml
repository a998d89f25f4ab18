/*
 * When a substation adopts an epoch; see docs/internals/authority.md.
 *
 * grants.pml and peer_grant.pml show that terms never overlap and that their epochs rise. Here each term is one epoch,
 * and the next may start at any step. Every message may be lost, repeated, reordered or delayed without limit. A master
 * stages decisions under any epoch, and a substation may receive an epoch's grants before or after its term.
 *
 * Each SKIP_ macro removes one rule and must make an assertion fail.
 */

#define EPOCH_COUNT 4

byte held_epoch = 1;
/* Indexed by epoch. A command or a membership proposal proves its epoch only once that has started. */
bool is_command_sent[EPOCH_COUNT + 1];
bool is_proposal_sent[EPOCH_COUNT + 1];
bool has_grants[EPOCH_COUNT + 1];

byte current_epoch;
/* The epoch of a command that waits for the interlock, and whether it was issued during its term. */
byte waiting_epoch;
bool is_waiting_authorized;
/* The highest epoch of an accepted command, a released decision, a membership proposal or the first grants. */
byte highest_used_epoch;
bool has_stale_execution, has_unauthorized_execution, has_needless_rejection, is_reached;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef SKIP_GRANT_INTERVAL
#define IS_GRANTED(epoch) has_grants[epoch]
#else
#define IS_GRANTED(epoch) (has_grants[epoch] && held_epoch == (epoch))
#endif

inline accept_decision(is_authorized) {
  highest_used_epoch = MAX(highest_used_epoch, epoch);
  waiting_epoch = epoch;
  is_waiting_authorized = is_authorized
}

/* CommandExecutor::on_command */
inline receive_command() {
  if
  :: epoch >= current_epoch ->
#ifndef SKIP_ADOPTION_AT_COMMAND
     current_epoch = epoch;
#endif
     accept_decision(true)
  :: else ->
     has_needless_rejection = epoch >= highest_used_epoch;
     assert(!has_needless_rejection)
  fi
}

/* CommandExecutor::try_release */
inline release_decision() {
#ifndef SKIP_ADOPTION_AT_RELEASE
  current_epoch = epoch;
#endif
  accept_decision(held_epoch == epoch)
}

/* CommandExecutor::process_waiting_commands */
inline execute_waiting_command() {
  if
#ifndef SKIP_WAITING_CHECK
  :: waiting_epoch < current_epoch
#endif
  :: else ->
     has_stale_execution = waiting_epoch < highest_used_epoch;
     has_unauthorized_execution = !is_waiting_authorized;
     assert(!has_stale_execution);
     assert(!has_unauthorized_execution);
#ifdef REACH_EXECUTION_AFTER_HANDOVER
     is_reached = held_epoch > waiting_epoch && has_grants[held_epoch];
     assert(!is_reached)
#endif
  fi;
  waiting_epoch = 0
}

init {
  byte epoch;
end:
  do
  :: atomic {
       select(epoch : 1 .. EPOCH_COUNT);
       if
       :: epoch == held_epoch + 1 -> held_epoch = epoch
       :: epoch == held_epoch -> is_command_sent[epoch] = true
       :: epoch == held_epoch -> is_proposal_sent[epoch] = true
       :: has_grants[epoch] = true;
          /* SubstationAuthority::review_grants */
          if
          :: current_epoch == 0 && IS_GRANTED(epoch) -> current_epoch = epoch; highest_used_epoch = epoch
#ifdef SKIP_LAZY_ADOPTION
          :: current_epoch != 0 && IS_GRANTED(epoch) -> current_epoch = MAX(current_epoch, epoch)
#endif
          :: else
          fi
       :: is_command_sent[epoch] -> receive_command()
       :: is_proposal_sent[epoch] ->
          current_epoch = MAX(current_epoch, epoch);
          highest_used_epoch = MAX(highest_used_epoch, epoch)
       :: epoch >= current_epoch && IS_GRANTED(epoch) -> release_decision()
       :: waiting_epoch != 0 -> execute_waiting_command()
       fi;
       epoch = 0
     }
  od
}
