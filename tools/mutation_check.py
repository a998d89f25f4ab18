#!/usr/bin/python3
"""Removes one safety check at a time from a copy of the source tree, and requires that `wabp campaign` detects it."""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
VIOLATION_STATUS = 1

Edit = dict[str, str]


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


def run_campaign(copy_directory: Path, name: str, options: argparse.Namespace) -> str | None:
    """Builds the copy and describes the first run that violates a promise, if there is one."""
    subprocess.run(["cmake", "--build", "build", "--target", "wabp", "--parallel", str(options.jobs)],
                   cwd=copy_directory, check=True, stdout=sys.stderr)
    output_directory = copy_directory / "campaigns" / name
    shutil.rmtree(output_directory, ignore_errors=True)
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


def check_mutants(mutated_texts: dict[str, dict[str, str]], options: argparse.Namespace) -> int:
    """Returns the number of undetected mutants."""
    copy_directory = SOURCE_DIRECTORY / "build-mutation"
    copy_source_tree(copy_directory)
    subprocess.run(["cmake", "-S", ".", "-B", "build", "-G", "Ninja", "-DBUILD_TESTING=OFF"],
                   cwd=copy_directory, check=True, stdout=sys.stderr)
    if violation := run_campaign(copy_directory, "unmodified", options):
        sys.exit(f"the unmodified code fails: {violation}")
    undetected_count = 0
    for name, texts in mutated_texts.items():
        original_texts = {file: (copy_directory / file).read_text() for file in texts}
        for file, text in texts.items():
            (copy_directory / file).write_text(text)
        violation = run_campaign(copy_directory, name, options)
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
    options = parser.parse_args()
    mutants = tomllib.loads((SOURCE_DIRECTORY / "tools" / "mutants.toml").read_text())
    mutated_texts = {name: apply_edits(edits) for name, edits in mutants.items()}
    if not options.dry_run and check_mutants(mutated_texts, options) > 0:
        sys.exit(1)


if __name__ == "__main__":
    main()
