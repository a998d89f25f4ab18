#!/usr/bin/python3
"""Records a run on real processes, and checks it against the promises without src/checker.

    unshare -rn tools/audit_run.py record tools/audit/scenarios/crashes.toml DIR
    tools/audit_run.py check DIR

`record` needs dumpcap and ip. `check` exits with status 1 if it finds a violation.
"""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

from audit import answers, safety
from audit.history import History
from audit.mutations import Check, check_mutations
from audit.recorder import record_run

CHECKS: dict[str, list[Check]] = {
    "P1": [safety.check_evidence, safety.check_epochs, safety.check_trip_signals],
    "P2": [safety.check_conflicts, safety.check_refusals],
    "P3": [answers.check_restarts, answers.check_reissues, answers.check_saved_answers,
           answers.check_recovery_answers],
    "P4": [answers.check_deadlines, answers.check_operator_outcomes],
    "P5": [safety.check_issuers, safety.check_exclusion],
    "P6": [safety.check_selectivity],
    "operator": [safety.check_orders, answers.check_queries],
    "report.json": [answers.check_report],
    "mutations": [check_mutations],
}


def check_run(directory: Path) -> int:
    gc.disable()  # The history has millions of objects and no reference cycles.
    history = History(directory)
    outcomes = Counter(fault["outcome"] for fault in history.report["faults"])
    print(f"{directory}: {history.capture.datagram_count} datagrams, {len(history.faults)} faults {dict(outcomes)}, "
          f"{len(history.executions)} executions, {len(history.report['handovers'])} handovers, "
          f"{len(history.answers)} answers")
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
    record.add_argument("--program", default="build/bin/wabp")
    commands.add_parser("check").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "check":
        return check_run(arguments.directory)
    record_run(arguments.program, arguments.scenario, arguments.directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
