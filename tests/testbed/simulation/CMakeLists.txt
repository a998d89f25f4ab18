wabp_add_tests(simulation LONG wabp_campaign wabp_history wabp_plan_assessment)
add_test(NAME simulation.MutantsMatchTheSource COMMAND ${PROJECT_SOURCE_DIR}/tools/mutation_check.py --dry-run)

# With WABP_FAILURE_SCOPE=none, exactly the tests that have a kill, restart or pause fail.
wabp_add_host_scope_test(simulation Scenarios NeedlessHandover.* MainScenarios.*Crash* FailureScenarios.* */Failover.*
                         */ShippedScenario.*witnesses */ShippedScenario.*grants */slow_standby */holder_paused)
wabp_add_host_scope_test(simulation Operation OrderScenarios.* HistoryClock.* KnownLateTrips.LoneMaster* GridChange.*
                         */GridChangeRollout.*/substation Simulation.OneSeedGivesOneRecord)
wabp_add_host_scope_test(simulation Regressions CampaignRegression.* EpochRegression.* *RefusalRegression.*
                         UnreportedFaults/* CoverageGaps/* */drift_begins_during_pause_* */restart_repeats_ticks_*
                         */slow_clock_dates_a_new_log_*)
wabp_add_host_scope_test(simulation Instruments BothCoresRegression.* */ErrorBoundRegression.Saturated*
                         */BusRegression.*Saturation*NotABusFault/*)
# Odd seeds have that scope already.
wabp_add_host_scope_test(simulation Campaigns Campaign.Classic* */MixedCampaign.*/*0 */MixedCampaign.*/*2
                         */MixedCampaign.*/4 */MixedCampaign.*/6 */MixedCampaign.*/8)
add_test(NAME simulation.ProcessScope.Campaigns
         COMMAND simulation_tests --gtest_filter=Campaign.Classic*:*/MixedCampaign.*-*0:*2:*4:*6:*8)
set_tests_properties(simulation.ProcessScope.Campaigns PROPERTIES ENVIRONMENT WABP_FAILURE_SCOPE=process COST 100
                                                                  TIMEOUT 600)
