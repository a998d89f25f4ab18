"""A sequence on real processes whose steps are killed, repeated, skipped or run from an older copy, with faults."""

import contextlib
import json
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from fault_replay import TripListener, compute_currents, write_replay
from running_sequence import RunningSequence
from station_files import Table, check_condition

MAX_KILL_DELAY_S = 0.4
# From the start of the substations to the first fault.
REPLAY_DELAY_S = 4
MAX_BLOCKED_FAULT_COUNT = 3


class DisturbedSequence(RunningSequence):
    unchanged_area_count_weight = 0

    def draw_disturbance(self, name: str, probability: float) -> bool:
        is_drawn = self.generator.random() < probability
        self.counts[f"disturbance: {name}"] += is_drawn
        return is_drawn

    def run_killed(self, arguments: list[Any]) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired), open(self.directory / "commands.log", "a") as log:
            print("to be killed: wabp", *arguments, file=log, flush=True)
            subprocess.run([self.program_directory / "wabp", *arguments], stdout=log, stderr=log, check=False,
                           timeout=self.generator.uniform(0.01, MAX_KILL_DELAY_S))

    def give_order(self, command: str, directory: Path, *options: str) -> None:
        if self.draw_disturbance(f"killed {command}", 0.4):
            self.run_killed(self.make_arguments(command, directory, *options))
        super().give_order(command, directory, *options)
        if self.draw_disturbance(f"repeated {command}", 0.25):
            super().give_order(command, directory, *options)

    def try_order(self, command: str, directory: Path, *options: str) -> bool:
        """Runs the command once, and returns whether it was confirmed."""
        arguments = self.make_arguments(command, directory, *options, "--timeout-ms", "1500")
        is_confirmed = self.run_program(arguments).returncode == 0
        self.counts[f"{'confirmed' if is_confirmed else 'not confirmed'} with {directory.name}: {command}"] += 1
        return is_confirmed

    def copy_plan(self) -> Path:
        copy_directory = self.directory / "copy"
        shutil.rmtree(copy_directory, ignore_errors=True)
        return Path(shutil.copytree(self.plan_directory, copy_directory))

    def try_block(self, directory: Path) -> None:
        """Blocks a zone or a breaker by its planned name. Only a confirmed block must hold."""
        if self.generator.random() < 0.3:
            device = self.generator.choice([device for file in self.files.values() for device in file.terminals])
            if self.try_order("block", directory, "--breaker", self.get_breaker_name(device)):
                self.blocked_breakers.add(device)
            else:
                self.unconfirmed_breakers.add(device)
            return
        zones = self.list_zone_elements()
        name = self.generator.choice(sorted(zones))
        is_confirmed = self.try_order("block", directory, "--zone", name)
        (self.blocked_elements if is_confirmed else self.unconfirmed_elements).update(zones[name])

    def run_rollout(self) -> None:
        running_directory = self.plan_directory / "running"
        copy_directory = self.copy_plan()
        if self.draw_disturbance("skipped begin", 0.2):
            self.start_nodes()
            # A merge needs the masters that these files lack.
            if self.try_order("rollout commit", self.plan_directory):
                return
            self.start_nodes(running_directory)
        self.give_order("rollout begin", self.plan_directory)
        if self.generator.random() < 0.5:
            copy_directory = self.copy_plan()
        self.try_block(self.plan_directory)
        if self.draw_disturbance("skipped deployment", 0.3):
            check_condition(not self.try_order("rollout commit", self.plan_directory),
                            "a commit succeeded without the new files")
        self.start_nodes()
        self.try_block(self.generator.choice([self.plan_directory, copy_directory, self.host_directory]))
        if self.draw_disturbance("aborted rollout", 0.4):
            self.start_nodes(running_directory)
            self.give_order("rollout abort", self.plan_directory)
            self.wait_for_adoption()
            self.give_order("rollout begin", self.plan_directory)
            self.start_nodes()
        if self.draw_disturbance("commit from an older copy", 0.3):
            self.try_order("rollout commit", copy_directory)
        self.give_order("rollout commit", self.plan_directory)
        if self.draw_disturbance("repeated commit from an older copy", 0.3):
            self.try_order("rollout commit", copy_directory)

    def wait_for_adoption(self) -> None:
        def is_adopted() -> bool:
            return not any(str(zone["inhibition"]).startswith("rollout") for area in self.read_areas()
                           for zone in area["unprotected_zones"])

        self.wait_until(is_adopted, "a zone awaits a rollout after a confirmed step")

    def deploy_revision(self) -> None:
        has_rollout = (self.plan_directory / "running").exists()
        super().deploy_revision()
        self.wait_for_adoption()
        if has_rollout:
            self.replay_faults()

    def lift_all_blocks(self) -> None:
        self.replay_faults()
        super().lift_all_blocks()

    def read_decisions(self) -> list[Table]:
        return list(json.loads(self.run_program(["decisions", self.host_directory, "--json"]).stdout)["decisions"])

    def select_faulted_elements(self) -> list[int]:
        """Returns an element of some zones that are blocked or have a blocked breaker, and then of another one."""
        zones, inhibited = self.list_zone_elements(), self.list_blocked_zones()
        blocked = sorted(zones.keys() & inhibited)
        armed = sorted(zones.keys() - self.list_inhibited_zones())
        names = self.generator.sample(blocked, min(len(blocked), MAX_BLOCKED_FAULT_COUNT))
        return [min(zones[name]) for name in names + self.generator.sample(armed, min(len(armed), 1))]

    def replay_faults(self) -> None:
        """Restarts the nodes with records of faults, and checks the rows and the trip outputs against the blocks."""
        faults = [compute_currents(self.grid, element) for element in self.select_faulted_elements()]
        known_ids = {row["id"] for row in self.read_decisions()}
        self.stop_nodes()
        self.install_files(self.plan_directory)
        start_unix_s = int(time.time()) + REPLAY_DELAY_S + 1
        for file in self.files.values():
            write_replay(file, self.host_directory / file.path.parent.name / "config.toml", faults, start_unix_s)
        listener = TripListener()
        with listener.receiver:
            self.spawn_nodes()
            while time.time() < start_unix_s + len(faults) + 0.5:
                listener.read_frames(self.files)
                time.sleep(0.02)
        tripped = listener.tripped_devices & self.blocked_breakers
        check_condition(not tripped, f"the blocked breakers {sorted(tripped)} were tripped")
        self.counts["faults"] += len(faults)
        self.counts["faults: tripped breakers"] += len(listener.tripped_devices)
        blocked_zones = self.list_zones_with_blocked_plant()
        for row in self.read_decisions():
            if row["id"] not in known_ids:
                is_blocked = row["zone"] in blocked_zones
                check_condition(not (is_blocked and row["executed_substations"]), f"a blocked zone tripped: {row}")
                self.counts[f"faults: rows of {'blocked' if is_blocked else 'other'} zones, {row['outcome']}"] += 1
