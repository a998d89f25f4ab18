#!/usr/bin/python3
"""Rolls out a new line, and then a new substation, under `wabp run` in a storm, and reports the checker's verdict.

The testbed has the extended grid, with the new plant's breakers open. So the plant is first removed from the nodes'
files, which is a third rollout.
"""

import argparse
import random
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

from rolling_benchmark import RollingOperator, add_run_options, format_scenario, judge_run, operate_run

sys.path.append(str(Path(__file__).resolve().parents[1] / "planner"))
from revision_benchmark import add_line, add_substation  # noqa: E402


def read_configs(plan_directory: Path) -> dict[str, dict[str, Any]]:
    return {file.parent.name: tomllib.loads(file.read_text()) for file in plan_directory.glob("nodes/*/config.toml")}


def list_terminals(config: dict[str, Any]) -> list[dict[str, Any]]:
    return list(config.get("substation", {}).get("terminals", []))


def plan_case(program: Path, case_file: Path, plan_directory: Path) -> str:
    return subprocess.run([program, "plan", case_file, "--output", plan_directory, "--max-link-load-percent", "100"],
                          check=True, capture_output=True, text=True).stdout


def restore_testbed_settings(file: Path, original: dict[str, Any]) -> None:
    """Connects a node to the link emulator and to the simulated terminals, which a revision does not know."""
    runtime = original["runtime"]
    text = re.sub(r"(?m)^address = .*", f'address = "{runtime["peers"][0]["address"]}"', file.read_text())
    scheduling = "".join(f"{key} = {runtime[key]!r}\n" for key in ("listen_address", "polling", "realtime_priority",
                                                                   "cpu_index") if key in runtime)
    head, tail = text.split("[runtime]\n")
    table, other_tables = tail.split("\n[", 1)
    table = re.sub(r"(?m)^(listen_address|polling|realtime_priority|cpu_index) = .*\n", "", table)
    text = f"{head}[runtime]\n{scheduling}{table}\n[{other_tables}"
    if "equipment" in original:
        keys = original["equipment"]["simulated"] | {"terminal_ids": [end["id"] for end in list_terminals(original)]}
        text = re.sub(r"(?m)^\[equipment.simulated\]\n(\w.*\n)*", "", text)
        text += "\n[equipment.simulated]\n" + "".join(f"{key} = {value!r}\n" for key, value in keys.items())
    file.write_text(text)


def roll_out_cases(operator: RollingOperator, case_files: list[Path]) -> None:
    """Follows "Grid changes" of docs/changes.md for each case."""
    original_configs = read_configs(operator.run_directory)
    started_at = time.monotonic()
    for case_file in case_files:
        output = plan_case(operator.program_directory / "wabp", case_file, operator.run_directory)
        first_step_s = time.monotonic() - started_at
        for name in re.findall(r"(?m)^removed: node (.*); stop it", output):
            operator.remove_substation(name)
        names = " ".join(re.findall(r"(?m)^  \d\. (.*)", output)).split()
        for name in names:
            restore_testbed_settings(operator.run_directory / "nodes" / name / "config.toml", original_configs[name])
            if name not in operator.daemons:
                operator.start_daemon(name, "wabp-substation")
            else:
                operator.replace_node(name)
        if time.monotonic() >= operator.end_time:
            raise RuntimeError(f"the rollout of {case_file} did not end within --seconds")
        print(f"{case_file.stem}: {len(names)} nodes, from {first_step_s:.1f} s to "
              f"{time.monotonic() - started_at:.1f} s", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=Path, help="MATPOWER file of one area")
    add_run_options(parser)
    parser.add_argument("--control", action="store_true", help="run the same storm without the rollouts")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    original_text = arguments.case.read_text()
    line_text = add_line(original_text, generator)
    texts = {"removal": original_text, "line": line_text, "substation": add_substation(line_text, generator)}
    arguments.output.mkdir(parents=True)
    case_files = [arguments.output.resolve() / f"{name}.m" for name in texts]
    terminal_names = []
    for case_file, text in zip(case_files, texts.values()):
        case_file.write_text(text)
        plan_case(arguments.programs / "wabp", case_file, case_file.with_suffix(""))
        terminal_names.append({end["name"] for config in read_configs(case_file.with_suffix("")).values()
                               for end in list_terminals(config) if end["kind"] == "line"})
    outages = "".join(f'{{at_ms = 0, action = "open_end", target = "{name}"}}, '
                      for name in sorted(terminal_names[-1] - terminal_names[0]))
    scenario = format_scenario(arguments, f'{{case = "{case_files[-1]}", areas = 1}}', outages)
    operator = operate_run(arguments, scenario,
                           lambda operator: roll_out_cases(operator, [] if arguments.control else case_files))
    return judge_run(operator)


if __name__ == "__main__":
    sys.exit(main())
