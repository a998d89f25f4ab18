#!/usr/bin/python3
"""Records runs on real processes, and checks them against the promises without src/testbed/checker.

    tools/audit_run.py all DIR [SCENARIO...]
    tools/audit_run.py random DIR SEED... [--profile PROFILE] [--substations COUNT] [--elastic-clock]
    unshare -rn tools/audit_run.py record SCENARIO DIR
    tools/audit_run.py check DIR

`all` records and checks each scenario, by default those in tools/audit/scenarios. `random` does so for generated
scenarios with random clients. Recording needs dumpcap and ip. The exit status is 1 if a check finds a violation.
"""

import argparse
import sys
from pathlib import Path

from audit.checks import check_run
from audit.random_scenario import PROFILES, generate_scenario
from audit.recorder import record_run
from audit.suite import SCENARIOS, run_suite


def write_scenarios(directory: Path, seeds: list[int], profile: str | None, substation_count: int) -> list[Path]:
    directory.mkdir(parents=True, exist_ok=True)
    paths = []
    for seed in seeds:
        seed_profile = profile or list(PROFILES)[seed % len(PROFILES)]
        paths.append(directory / f"{seed_profile}-{seed}.toml")
        paths[-1].write_text(generate_scenario(seed, seed_profile, substation_count))
    return paths


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record")
    record.add_argument("scenario", type=Path)
    record.add_argument("directory", type=Path)
    suite = commands.add_parser("all")
    suite.add_argument("directory", type=Path)
    suite.add_argument("scenarios", type=Path, nargs="*", default=SCENARIOS)
    random_suite = commands.add_parser("random")
    random_suite.add_argument("directory", type=Path)
    random_suite.add_argument("seeds", type=int, nargs="+")
    random_suite.add_argument("--profile", choices=PROFILES, help="by default, each seed selects one")
    random_suite.add_argument("--substations", type=int, default=30, help="about how many a run has; default 30")
    random_suite.add_argument("--elastic-clock", action="store_true", help="for a busy host; a run then takes minutes")
    for command in (record, suite, random_suite):
        command.add_argument("--program", default="build/bin/wabp")
    commands.add_parser("check").add_argument("directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "check":
        return check_run(arguments.directory)
    if arguments.command == "all":
        return run_suite(arguments.program, arguments.scenarios, arguments.directory, has_elastic_clock=False)
    if arguments.command == "random":
        scenarios = write_scenarios(arguments.directory, arguments.seeds, arguments.profile, arguments.substations)
        return run_suite(arguments.program, scenarios, arguments.directory, arguments.elastic_clock)
    record_run(arguments.program, arguments.scenario, arguments.directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
