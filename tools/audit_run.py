#!/usr/bin/python3
"""Records a run on real processes, and checks it against the promises without src/checker.

    tools/audit_run.py all DIR [SCENARIO...]
    unshare -rn tools/audit_run.py record SCENARIO DIR
    tools/audit_run.py check DIR

`all` records and checks each scenario, by default those in tools/audit/scenarios. Recording needs dumpcap and ip.
The exit status is 1 if a check finds a violation.
"""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from audit import answers, coverage, operation, safety
from audit.history import History
from audit.mutations import Check, check_mutations, generate_mutations
from audit.recorder import record_run
from audit.suite import SCENARIOS, run_suite

CHECKS: dict[str, list[Check]] = {
    "P1": [safety.check_evidence, safety.check_frames, safety.check_epochs, safety.check_trip_signals],
    "P2": [safety.check_conflicts, safety.check_refusals],
    "P3": [answers.check_restarts, answers.check_reissues, answers.check_saved_answers,
           answers.check_recovery_answers],
    "P4": [answers.check_deadlines, answers.check_exits, answers.check_operator_outcomes,
           answers.check_breaker_failures, answers.check_gaps],
    "P5": [safety.check_issuers, safety.check_witnesses, safety.check_peer_grants, safety.check_exclusion,
           safety.check_rising_epochs],
    "P6": [safety.check_selectivity],
    "P7": [operation.check_inhibited_commands, operation.check_inhibited_trips, operation.check_inhibited_verdicts,
           operation.check_zone_names],
    "orders": [operation.check_order_results, operation.check_audit_trail],
    "queries": [answers.check_queries, answers.check_listed_executions, operation.check_status_holders,
                operation.check_status_orders, operation.check_alarms, operation.check_unprotected_zones,
                answers.check_exports],
    "report.json": [answers.check_report],
    "coverage": [coverage.check_options, coverage.check_load_shedding],
    "mutations": [check_mutations],
}


def check_run(directory: Path) -> int:
    gc.disable()  # The history has millions of objects and no reference cycles.
    history = History(directory)
    outcomes = Counter(fault["outcome"] for fault in history.report["faults"])
    print(f"{directory}: {history.capture.datagram_count} datagrams, {len(history.faults)} faults {dict(outcomes)}, "
          f"{sum(row['outcome'] == 'refused' for row in history.final_rows)} refused rows, "
          f"{len(history.executions)} executions, {len(history.report['handovers'])} handovers, "
          f"{len(history.instrument_failures)} instrument failures, {len(history.orders)} orders, "
          f"{len(history.answers) + len(history.statuses)} answers, "
          f"{len(list(generate_mutations(history)))} mutations")
    exit_status = 0
    for name, checks in CHECKS.items():
        violations = [violation for check in checks for violation in check(history)]
        print(f"{name}: {len(violations)} violations", *violations, sep="\n  ")
        exit_status |= bool(violations)
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("scenario", type=Path)
    record.add_argument("directory", type=Path)
    suite = commands.add_parser("all")
    suite.add_argument("directory", type=Path)
    suite.add_argument("scenarios", type=Path, nargs="*", default=SCENARIOS)
    for command in (record, suite):
        command.add_argument("--program", default="build/bin/wabp")
    commands.add_parser("check").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "check":
        return check_run(arguments.directory)
    if arguments.command == "all":
        return run_suite(arguments.program, arguments.scenarios, arguments.directory)
    record_run(arguments.program, arguments.scenario, arguments.directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
