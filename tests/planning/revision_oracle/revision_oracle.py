#!/usr/bin/env python3
"""Revises plans of mixed stations at random, and checks that ids, overrides, wiring and blocks stay on their plant."""

import argparse
import collections
import concurrent.futures
import functools
import shutil
import sys
import tempfile
from pathlib import Path

from disturbed_sequence import DisturbedSequence
from revision_sequence import RevisionSequence
from running_sequence import RunningSequence
from station_files import OracleError

MAX_REFUSED_PERCENT = 5


def run_sequence(arguments: argparse.Namespace, seed: int) -> collections.Counter[str]:
    directory = Path(tempfile.mkdtemp(prefix=f"revision-oracle-{seed}-"))
    try:
        sequence_type = RunningSequence if arguments.start_nodes else RevisionSequence
        sequence_type = DisturbedSequence if arguments.disturb_steps else sequence_type
        sequence = sequence_type(seed, directory, arguments.programs, arguments.first_programs or arguments.programs)
        sequence.run_revisions(arguments.revisions)
    except OracleError as error:
        print(f"seed {seed} failed, see {directory}/commands.log: {error}", flush=True)
        return collections.Counter(failures=1)
    shutil.rmtree(directory)
    return sequence.counts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the directory of wabp and its daemons")
    parser.add_argument("--first-programs", type=Path, help="that of an earlier release, which makes the first plan")
    parser.add_argument("--start-nodes", action="store_true", help="deploy each revision, and give blocks; needs root")
    parser.add_argument("--disturb-steps", action="store_true",
                        help="as --start-nodes; also kill, repeat and skip steps, use older copies, and replay faults")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--sequences", type=int, default=20)
    parser.add_argument("--revisions", type=int, default=8, help="in each sequence")
    parser.add_argument("--jobs", type=int, default=1)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.sequences)
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as executor:
        counts = sum(executor.map(functools.partial(run_sequence, arguments), seeds), collections.Counter[str]())
    for key, count in sorted(counts.items()):
        print(f"{count:6} {key}")
    return 0 if not counts["failures"] and 100 * counts["refused"] < MAX_REFUSED_PERCENT * counts["revisions"] else 1


if __name__ == "__main__":
    sys.exit(main())
