set(spec_directory ${PROJECT_SOURCE_DIR}/spec)

# Removes one rule from `model` by defining `macro`, and expects Spin to violate the assertion on `variable`.
# Further arguments are options for Spin.
function(add_negative_control model macro variable)
  string(TOLOWER spec.${model}.${macro} name)
  add_test(NAME ${name} COMMAND ${spec_directory}/check.sh ${spec_directory}/${model}.pml -D${macro} ${ARGN})
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "assertion violated[^\n]*${variable}")
endfunction()

foreach(model adoption grants membership replaced_process)
  add_test(NAME spec.${model} COMMAND ${spec_directory}/check.sh ${spec_directory}/${model}.pml)
endforeach()

foreach(rule ADOPTION_AT_COMMAND ADOPTION_AT_RELEASE WAITING_CHECK)
  add_negative_control(adoption SKIP_${rule} has_stale_execution)
endforeach()
add_negative_control(adoption SKIP_GRANT_INTERVAL has_unauthorized_execution)
add_negative_control(adoption SKIP_LAZY_ADOPTION has_needless_rejection)
add_negative_control(adoption REACH_EXECUTION_AFTER_HANDOVER is_reached)
add_negative_control(grants SKIP_GRANT_EXPIRY has_two_holders)
add_negative_control(grants SKIP_QUARANTINE has_two_holders)
add_negative_control(grants SKIP_EPOCH_FLOOR has_epoch_fallen)
add_negative_control(grants SKIP_EPOCH_FROM_CLOCK has_holder)
add_negative_control(grants SKIP_VACANCY_TIMEOUT has_holder)
add_negative_control(membership SKIP_JOINT_QUORUM are_sets_disjoint)
add_negative_control(membership SKIP_MASTER_QUARANTINE are_sets_disjoint)
foreach(rule REVOCATION_LIMIT GRANT_LIMIT SILENCE_QUARANTINE)
  add_negative_control(replaced_process SKIP_${rule} has_two_holders)
endforeach()
add_negative_control(replaced_process SPLIT_ADDRESSES has_two_holders)
add_negative_control(replaced_process REACH_TAKEOVER is_reached)

add_test(NAME spec.grants.variable_lengths
         COMMAND ${spec_directory}/check.sh ${spec_directory}/grants.pml -DMAX_GRANT_LENGTH=4 -DFAILURE_BUDGET=1)
foreach(rule LONGEST_QUARANTINE MONOTONIC_END)
  add_negative_control(grants SKIP_${rule} has_two_holders -DMAX_GRANT_LENGTH=4 -DFAILURE_BUDGET=2)
endforeach()
add_test(NAME spec.grants.speculation COMMAND ${spec_directory}/check.sh ${spec_directory}/grants.pml -DSPECULATION
                                              -DMAX_GRANT_LENGTH=3 -DFAILURE_BUDGET=1)
add_negative_control(grants SKIP_SPECULATIVE_EXPIRY has_two_holders -DSPECULATION -DFAILURE_BUDGET=0)
add_test(NAME spec.grants.unequal_leads
         COMMAND ${spec_directory}/check.sh ${spec_directory}/grants.pml -DUNEQUAL_LEADS -DFAILURE_BUDGET=2)
add_test(NAME spec.epoch_lead COMMAND ${spec_directory}/check.sh ${spec_directory}/epoch_lead.pml)
add_test(NAME spec.epoch_lead.stored_epochs
         COMMAND ${spec_directory}/check.sh ${spec_directory}/epoch_lead.pml -DLOG_MODES=3 -DFAILURE_ROUNDS=3)
add_test(NAME spec.epoch_lead.faulty_reports
         COMMAND ${spec_directory}/check.sh ${spec_directory}/epoch_lead.pml -DFAULTY_REPORTS)
add_negative_control(epoch_lead SKIP_DISTRUSTED_REPORTS has_epoch_fallen)
add_negative_control(epoch_lead SKIP_STORED_EPOCH has_epoch_fallen -DLOG_MODES=1)
add_negative_control(epoch_lead SKIP_PEER_REPORT has_epoch_fallen)
add_negative_control(epoch_lead SKIP_SINGLE_REPORT_LIMIT is_lead_inflated -DFAULTY_REPORTS)
add_negative_control(epoch_lead SKIP_DISCARD_AT_STEP is_blind)
add_negative_control(epoch_lead SKIP_LOWER_LEAD is_blind)
add_negative_control(epoch_lead SKIP_FRESH_EPOCH is_blind -DFAILURE_BUDGET=3 -DFAILURE_ROUNDS=5)
add_negative_control(epoch_lead SKIP_DATAGRAM_LIFETIME has_stale_execution)

# The default bounds take 40 s. These still reach a counterexample for each rule.
add_test(NAME spec.peer_grant COMMAND ${spec_directory}/check.sh ${spec_directory}/peer_grant.pml -DEPOCH_BUDGET=1)
add_test(NAME spec.peer_grant.two_epochs
         COMMAND ${spec_directory}/check.sh ${spec_directory}/peer_grant.pml -DRESTART_BUDGET=0)
foreach(rule STAGED_HORIZON FIXED_INTERVAL RESTART_HORIZON RENEWAL_OWNER TRUNCATION_FLAG TRUNCATION_WAIT)
  add_negative_control(peer_grant SKIP_${rule} has_two_holders -DEPOCH_BUDGET=1 -DONLY_EXCLUSION)
endforeach()
add_negative_control(peer_grant SKIP_RENEWAL_WAIT has_two_holders -DRESTART_BUDGET=0)
add_negative_control(peer_grant SKIP_EPOCH_DELAY has_epoch_fallen -DRESTART_BUDGET=0)
add_negative_control(peer_grant SKIP_CLOCK_GUARD has_two_holders -DCLOCK_SKEW=1)
foreach(rule EPOCH_RETIREMENT EPOCH_FLOOR CLOCK_FLOOR)
  add_negative_control(peer_grant SKIP_${rule} has_epoch_fallen -DEPOCH_BUDGET=1)
endforeach()
foreach(state FAST_RELEASE RENEWAL EXTENSION RETURN)
  add_negative_control(peer_grant REACH_${state} is_reached -DEPOCH_BUDGET=1)
endforeach()

add_test(NAME spec.audit_copy COMMAND ${spec_directory}/check.sh ${spec_directory}/audit_copy.pml)
foreach(rule WAIT_FOR_RECEIPTS MAJORITY SYNC_BEFORE_RECEIPT BOTH_MASTERS INCARNATION LOCAL_END END_COMPARISON
             NEW_INTERVAL_AFTER_LOSS MERGE_AFTER_RESTART WITNESS_MERGE)
  add_negative_control(audit_copy SKIP_${rule} is_audit_truthful)
endforeach()
add_negative_control(audit_copy REACH_CLOSED_GAP is_reached)

add_test(NAME spec.shadow COMMAND ${spec_directory}/check.sh ${spec_directory}/shadow.pml)
add_negative_control(shadow SKIP_OWN_ORDER has_shadowed_trip)
foreach(rule SHADOW_TIMER TIMER_RESTART)
  add_negative_control(shadow SKIP_${rule} has_needless_stage)
endforeach()
add_negative_control(shadow REACH_STAGE is_reached)

add_test(NAME spec.rollout COMMAND ${spec_directory}/check.sh ${spec_directory}/rollout.pml)
foreach(rule OWNERSHIP_ID MERGE_BEFORE_COUNT MOVED_ANSWER COMPLETENESS RELEASE_AT_BREAKER COPY_CONFIRMATION CLOSING LOCK
             ABORT_RELEASE)
  add_negative_control(rollout SKIP_${rule} has_blocked_trip)
endforeach()
add_negative_control(rollout SKIP_DISK_QUORUM has_blocked_trip)
add_negative_control(rollout REACH_MOVED_BLOCK is_reached)

add_test(NAME spec.rollout_copy COMMAND ${spec_directory}/check.sh ${spec_directory}/rollout_copy.pml)
foreach(rule VERIFICATION REVERSAL_SOURCE ORIGIN_CHECK RELEASE_CHECK COPY_MERGE)
  add_negative_control(rollout_copy SKIP_${rule} has_blocked_trip)
endforeach()
add_negative_control(rollout_copy SKIP_ADOPTION_CHECK is_left_blocked)

add_test(NAME spec.succession COMMAND ${spec_directory}/check.sh ${spec_directory}/succession.pml)
foreach(rule INHERITANCE GENERATION COPY COPY_CONFIRMATION OWN_AREA_ORDERS OWN_AREA_RECOVERY)
  add_negative_control(succession SKIP_${rule} has_blocked_trip)
endforeach()
add_negative_control(succession SKIP_LIFTING is_left_blocked)
add_negative_control(succession REACH_SINGLE_BLOCK is_reached)
