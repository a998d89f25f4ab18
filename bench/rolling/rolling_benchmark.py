#!/usr/bin/python3
"""Replaces every node of `wabp run`, round after round, during a storm, and reports the checker's verdict."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import psutil

SCENARIO = """seed = {seed}
duration_ms = {duration_ms}
grid = {grid}
network = {{delay_ms = [2, 9], jitter_ms = 0.2, loss_percent = 0.1, loss_burst_length = 2}}
event = [{events}
  {{at_ms = 0, action = "storm", count = {fault_count}, duration_ms = {duration_ms}, zipf_exponent = 1.2}}]
"""


class RollingOperator:
    """Follows docs/changes.md until `end_time`."""

    def __init__(self, arguments: argparse.Namespace, launcher_pid: int) -> None:
        self.program_directory: Path = arguments.programs
        self.run_directory: Path = arguments.output
        self.command_prefix = ["nsenter", f"--target={launcher_pid}", "--net"] if arguments.process_bus else []
        self.end_time = time.monotonic() + arguments.seconds - 1
        self.daemons = {Path(child.cmdline()[-1]).parent.name: child
                        for child in psutil.Process(launcher_pid).children(recursive=True)
                        if child.name() in ("wabp-master", "wabp-substation")}
        self.started_processes: list[subprocess.Popen[bytes]] = []
        self.replacement_times_s: list[float] = []
        self.restart_count = 0
        # Parts of the violations that the checker reports only because the launcher does not know this operator.
        self.expected_details = ["exited with status 0"]

    def run_command(self, *arguments: str | Path) -> bytes:
        return subprocess.run([*self.command_prefix, self.program_directory / "wabp", *arguments, self.run_directory],
                              stdout=subprocess.PIPE).stdout

    def get_area_value(self, key: str) -> object:
        return json.loads(self.run_command("status", "--json"))["areas"][0][key]

    def start_daemon(self, name: str, program: str, *options: str) -> None:
        directory = self.run_directory / "nodes" / name
        with (directory / "output.log").open("a") as output:
            process = subprocess.Popen([*self.command_prefix, self.program_directory / program, *options,
                                        directory / "config.toml"], stderr=output)
        self.track_daemon(name, process)

    def track_daemon(self, name: str, process: "subprocess.Popen[bytes]") -> None:
        self.started_processes.append(process)
        self.daemons[name] = psutil.Process(process.pid)

    def wait_for_exit(self, process: psutil.Process) -> None:
        try:
            while process.status() != psutil.STATUS_ZOMBIE and time.monotonic() < self.end_time:
                time.sleep(0.005)
        except psutil.NoSuchProcess:
            return

    def replace_substation(self, name: str) -> None:
        predecessor, started_at = self.daemons[name], time.monotonic()
        self.start_daemon(name, "wabp-substation", "--replace")
        self.wait_for_exit(predecessor)
        self.replacement_times_s.append(time.monotonic() - started_at)
        time.sleep(0.1)

    def restart_master(self, name: str) -> None:
        while self.get_area_value("holder") == name:
            self.run_command("handover", "--key", self.run_directory / "operator.key")
        self.daemons[name].terminate()
        self.wait_for_exit(self.daemons[name])
        self.start_daemon(name, "wabp-master")
        while not self.get_area_value("standby_fit") and time.monotonic() < self.end_time:
            time.sleep(0.05)
        time.sleep(1)
        self.restart_count += 1

    def remove_substation(self, name: str) -> None:
        self.daemons.pop(name).terminate()
        self.expected_details.append(f"has a gap for {name} from")

    def replace_node(self, name: str) -> None:
        (self.restart_master if name.startswith("area") else self.replace_substation)(name)

    def run_rounds(self, rotates_keys: bool) -> None:
        for key_round in itertools.cycle(("add", "swap", "remove")):
            if rotates_keys and not self.run_command("rotate-keys", key_round):
                raise RuntimeError(f"wabp rotate-keys {key_round} failed")
            for name in sorted(self.daemons):
                if time.monotonic() >= self.end_time:
                    return
                self.replace_node(name)


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output", type=Path, help="directory of the run")
    for option, default in (("seed", 1), ("seconds", 120), ("faults-per-second", 20)):
        parser.add_argument(f"--{option}", type=int, default=default, help=f"default: {default}")
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[2] / "build" / "bin")
    parser.add_argument("--process-bus", action="store_true", help="use Sampled Values and GOOSE; needs root")


def format_scenario(arguments: argparse.Namespace, grid: str, events: str = "") -> str:
    """`grid` is an inline TOML table, and `events` are inline tables that each end with a comma."""
    return SCENARIO.format(seed=arguments.seed, duration_ms=1000 * arguments.seconds, grid=grid, events=events,
                           fault_count=arguments.faults_per_second * arguments.seconds)


def operate_run(arguments: argparse.Namespace, scenario: str,
                perform_changes: Callable[[RollingOperator], None]) -> RollingOperator:
    """Runs `scenario` to its end, and calls `perform_changes` once it has started."""
    arguments.output.mkdir(parents=True, exist_ok=True)
    scenario_file, output_file = arguments.output / "rolling.toml", arguments.output / "output.txt"
    scenario_file.write_text(scenario)
    with output_file.open("w") as output, subprocess.Popen(
            [arguments.programs / "wabp", "run", scenario_file, "--output", arguments.output,
             *["--process-bus"] * arguments.process_bus], stdout=output, stderr=output) as launcher:
        while "is protected" not in output_file.read_text():
            if launcher.poll() is not None:
                sys.exit(output_file.read_text())
            time.sleep(0.1)
        operator = RollingOperator(arguments, launcher.pid)
        try:
            perform_changes(operator)
            launcher.wait()
        finally:
            for process in (launcher, *operator.started_processes):
                process.terminate()
    return operator


def judge_run(operator: RollingOperator) -> int:
    """Returns 1 if a promise was violated, the run was invalid, or a detectable fault was not on time."""
    report = json.loads((operator.run_directory / "report.json").read_text())
    failures = [violation for violation in report["violations"]
                if not any(detail in violation["detail"] for detail in operator.expected_details)]
    failures += report["invalid_reasons"]
    failures += ["{at_ms} ms, {element}: {outcome}, {refusal_reason}".format(**fault)
                 for fault in report["faults"] if fault["outcome"] not in ("on_time", "undetectable")]
    print(*failures, dict(Counter(fault["outcome"] for fault in report["faults"])), sep="\n")
    if times_s := operator.replacement_times_s:
        print(f"{len(times_s)} substation replacements, median {statistics.median(times_s):.2f} s, longest "
              f"{max(times_s):.2f} s; {operator.restart_count} master restarts")
    return 1 if failures else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_options(parser)
    parser.add_argument("--substations", type=int, default=120, help="default: 120")
    parser.add_argument("--keep-keys", action="store_true", help="do not rotate the keys between rounds")
    arguments = parser.parse_args()
    scenario = format_scenario(arguments, f"{{substations = {arguments.substations}}}")
    return judge_run(operate_run(arguments, scenario, lambda operator: operator.run_rounds(not arguments.keep_keys)))


if __name__ == "__main__":
    sys.exit(main())
