#!/usr/bin/python3
"""Removes one safety check at a time from a copy of the source tree, and requires that the checker detects it."""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
VIOLATION_STATUS = 1

Edit = dict[str, str]


class Detector(NamedTuple):
    """What must fail with a mutant: `wabp simulate` with these arguments, a test suite, or else the campaign."""
    simulation: tuple[str, ...] = ()
    suite: str | None = None
    failure_scope: str = "process"


def get_detector(edits: list[Edit]) -> Detector:
    """`strict_scenario` is for a mutant that only makes faults late or refused, which needs --strict."""
    first = edits[0]
    if "strict_scenario" in first:
        return Detector((first["strict_scenario"], "--strict"), failure_scope=first.get("failure_scope", "process"))
    return Detector((first["scenario"],)) if "scenario" in first else Detector(suite=first.get("suite"))


def apply_edits(edits: list[Edit]) -> dict[str, str]:
    """Returns the mutated text of each edited file."""
    texts: dict[str, str] = {}
    for edit in edits:
        text = texts.get(edit["file"]) or (SOURCE_DIRECTORY / edit["file"]).read_text()
        match_count = text.count(edit["original"])
        if match_count != 1:
            sys.exit(f"{edit['file']}: {edit['original']!r} occurs {match_count} times; update tools/mutants.toml")
        texts[edit["file"]] = text.replace(edit["original"], edit["replacement"])
    return texts


def copy_source_tree(copy_directory: Path) -> None:
    shutil.rmtree(copy_directory, ignore_errors=True)
    shutil.copytree(SOURCE_DIRECTORY, copy_directory, ignore=shutil.ignore_patterns(".git", "build", "build-*"),
                    copy_function=shutil.copy)


def run_suite(copy_directory: Path, target: str) -> str | None:
    """Names the first test that fails, if there is one."""
    result = subprocess.run([f"build/tests/{target}", "--gtest_fail_fast"],
                            cwd=copy_directory, check=False, stdout=subprocess.PIPE, text=True)
    if failure := re.search(r"^\[  FAILED  \] ([^ ,]+)", result.stdout, re.MULTILINE):
        return f"{failure[1]} failed"
    result.check_returncode()
    return None


def find_violation(copy_directory: Path, name: str, detector: Detector, options: argparse.Namespace) -> str | None:
    """Builds the copy, and describes a violation that `detector` finds."""
    simulation, suite, failure_scope = detector
    target = f"{suite}_tests" if suite else "wabp"
    subprocess.run(["cmake", "--build", "build", "--target", target, "--parallel", str(options.jobs)],
                   cwd=copy_directory, check=True, stdout=sys.stderr)
    if suite:
        return run_suite(copy_directory, target)
    output_directory = copy_directory / "campaigns" / name
    shutil.rmtree(output_directory, ignore_errors=True)
    if not simulation:
        return run_campaign(copy_directory, output_directory, options)
    result = subprocess.run(["build/bin/wabp", "simulate", *simulation, "--output", output_directory],
                            env=os.environ | {"WABP_FAILURE_SCOPE": failure_scope},
                            cwd=copy_directory, check=False, stdout=sys.stderr)
    if result.returncode != VIOLATION_STATUS:
        result.check_returncode()
        return None
    violation = json.loads((output_directory / "report.json").read_text())["violations"][0]
    return f"{violation['promise']} violated in {simulation[0]}: {violation['detail']}"


def run_campaign(copy_directory: Path, output_directory: Path, options: argparse.Namespace) -> str | None:
    """Describes the first run that violates a promise, if there is one."""
    result = subprocess.run(["build/bin/wabp", "campaign", "--output", output_directory, "--runs", str(options.runs),
                             "--threads", str(options.jobs), "--max-failures", "1"],
                            cwd=copy_directory, check=False, stdout=sys.stderr)
    if result.returncode != VIOLATION_STATUS:
        result.check_returncode()
    for scenario_file in output_directory.glob("*.toml"):
        promises = sorted(set(re.findall(r"^# (P\d):", scenario_file.read_text(), re.MULTILINE)))
        if not promises:
            sys.exit(f"{scenario_file}: the run failed without violating a promise")
        return f"{', '.join(promises)} violated in {scenario_file.name}"
    return None


def check_mutants(mutants: dict[str, list[Edit]], options: argparse.Namespace) -> int:
    """Returns the number of undetected mutants."""
    copy_directory = SOURCE_DIRECTORY / "build-mutation"
    copy_source_tree(copy_directory)
    mutated_texts = {name: apply_edits(edits) for name, edits in mutants.items()}
    subprocess.run(["cmake", "-S", ".", "-B", "build", "-G", "Ninja", "-DBUILD_TESTING=ON"],
                   cwd=copy_directory, check=True, stdout=sys.stderr)
    for detector in {get_detector(edits) for edits in mutants.values()}:
        if violation := find_violation(copy_directory, "unmodified", detector, options):
            sys.exit(f"the unmodified code fails: {violation}")
    undetected_count = 0
    for name, edits in mutants.items():
        texts = mutated_texts[name]
        original_texts = {file: (copy_directory / file).read_text() for file in texts}
        for file, text in texts.items():
            (copy_directory / file).write_text(text)
        violation = find_violation(copy_directory, name, get_detector(edits), options)
        print(f"{name}: {violation or 'NOT DETECTED'}", flush=True)
        undetected_count += violation is None
        for file, text in original_texts.items():
            (copy_directory / file).write_text(text)
    return undetected_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=150, help="most campaign runs for each mutant")
    parser.add_argument("--jobs", type=int, default=8, help="compiler jobs and campaign threads")
    parser.add_argument("--dry-run", action="store_true", help="only check that each edit matches the source")
    parser.add_argument("names", nargs="*", help="the mutants to check; by default all")
    options = parser.parse_args()
    # An invariant that ended a run would hide whether the checker detects the mutant.
    os.environ["WABP_ON_INVARIANT_VIOLATION"] = "alarm"
    mutants = tomllib.loads((SOURCE_DIRECTORY / "tools" / "mutants.toml").read_text())
    if unknown_names := set(options.names) - mutants.keys():
        sys.exit(f"tools/mutants.toml has no mutant named {', '.join(sorted(unknown_names))}")
    mutants = {name: mutants[name] for name in options.names or mutants}
    for edits in mutants.values():
        apply_edits(edits)
    if not options.dry_run and check_mutants(mutants, options) > 0:
        sys.exit(1)


if __name__ == "__main__":
    main()
