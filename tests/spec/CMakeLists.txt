set(spec_directory ${PROJECT_SOURCE_DIR}/spec)

# Removes one rule from `model` by defining `macro`, and expects Spin to violate the assertion on `variable`.
function(add_negative_control model macro variable)
  string(TOLOWER spec.${model}.${macro} name)
  add_test(NAME ${name} COMMAND ${spec_directory}/check.sh ${spec_directory}/${model}.pml -D${macro})
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "assertion violated[^\n]*${variable}")
endfunction()

foreach(model grants membership)
  add_test(NAME spec.${model} COMMAND ${spec_directory}/check.sh ${spec_directory}/${model}.pml)
endforeach()

add_negative_control(grants SKIP_GRANT_EXPIRY has_two_holders)
add_negative_control(grants SKIP_QUARANTINE has_two_holders)
add_negative_control(grants SKIP_EPOCH_FLOOR has_epoch_fallen)
add_negative_control(grants SKIP_EPOCH_FROM_CLOCK has_holder)
add_negative_control(grants SKIP_VACANCY_TIMEOUT has_holder)
add_negative_control(membership SKIP_JOINT_QUORUM are_sets_disjoint)
add_negative_control(membership SKIP_MASTER_QUARANTINE are_sets_disjoint)
