"""Generates scenarios in which random nodes, disks, clocks and paths fail during storms."""

import json
import random
from operator import itemgetter
from typing import Any

from .rollout_client import DEPLOYMENT_DURATION_MS, DEPLOYMENT_TIMES_MS

MIXED_FAILURES: list[str] = ["kill", "kill", "decision", "disk", "cut", "cut", "impair", "clock", "pause"]
# The kinds of failure from which each profile draws.
PROFILES: dict[str, list[str]] = {
    "kills": ["kill", "kill", "decision"],
    "disks": ["kill", "disk", "disk", "decision"],
    "cuts": ["cut", "cut", "cut", "impair", "cut_link"],
    "clocks": ["clock", "clock", "kill"],
    "pauses": ["pause", "pause", "cut"],
    "partitions": ["partition", "partition", "kill", "disk"],
    "losses": ["kill", "kill", "kill", "disk", "partition"],
    "mixed": MIXED_FAILURES,
    "small": MIXED_FAILURES,
    "masters": MIXED_FAILURES,
    "stations": MIXED_FAILURES,
    "delays": MIXED_FAILURES,
    "networks": [*MIXED_FAILURES, *["cut_network"] * 4],
    "watchdog": [],
    "backup": ["kill", "kill", "kill", "disk", "cut", "impair", "clock", "pause", *["dc_loss", "trip_input"] * 3],
    "combined": [*MIXED_FAILURES, "cut_network", "cut_network"],
    "rollouts": ["kill", "kill", "kill", "decision", "disk", "cut", "pause", "cut_network"],
}
MASTER_TARGETS = ["holder", "holder", "standby", "masters"]
MASTER_NAMES = ["area0-primary", "area0-standby"]
# Every failure has ended this long before the scenario's end.
RECOVERY_TIME_MS = 4200
# A run that is given this many substations has no fewer.
MIN_FULL_SIZE_COUNT = 60
TRIP_DELAY_MS = 60
DEAD_STATION_DELAY_MS = 250
# These have two networks, mixed stations, and failures of both processes and hosts.
COMBINED_PROFILES = ("combined", "rollouts")


def format_table(header: str, values: dict[str, Any]) -> list[str]:
    return [header, *(f"{key} = {json.dumps(value)}" for key, value in values.items())]


class ScenarioGenerator:
    """Collects the events of one area after another."""

    def __init__(self, seed: int, profile: str, substation_count: int) -> None:
        self.seed = seed
        self.profile = profile
        self.generator = random.Random(seed)
        self.choose = self.generator.choice
        self.duration_ms = 20_000 if profile == "watchdog" else self.generator.randint(14_000, 22_000)
        if profile == "watchdog":
            self.area_count, self.area_size = 1, self.choose([5, 6, 8, 10, 12])
        elif profile == "rollouts":
            self.duration_ms, self.area_count, self.area_size = 25_000, 2, max(7, substation_count // 2)
        elif profile == "small":
            self.area_count, self.area_size = self.choose([1, 1, 1, 2, 2]), self.choose([3, 4, 5, 6, 8])
        else:
            self.area_count = self.choose([1, 2, 2, 3])
            max_size = substation_count // self.area_count + 2
            min_size = max_size - 2 if substation_count >= MIN_FULL_SIZE_COUNT else min(8, max_size)
            self.area_size = self.generator.randint(min_size, max_size)
        self.area = 0
        self.events: list[dict[str, Any]] = []

    def draw_flag(self, probability: float) -> bool:
        return self.generator.random() < probability

    def add_event(self, at_ms: float, action: str, **keys: Any) -> None:
        self.events.append({"at_ms": round(at_ms, 2), "action": action, "area": self.area, **keys})

    def add_faults(self) -> None:
        for start_ms in range(200, self.duration_ms - 5000, 2000):
            if self.draw_flag(0.8):
                self.add_event(start_ms, "storm", count=self.generator.randint(2, max(3, self.area_size * 2 // 3)),
                               duration_ms=self.choose([500, 1000, 2000]),
                               **({"local_clear_ms": TRIP_DELAY_MS - 20, "local_failure_percent": 50}
                                  if self.profile == "backup" else {}))
        for _ in range(self.generator.randint(3, 8)):
            variants: list[dict[str, Any]] = [
                {"stuck_breaker": True}, {"reclose_after_ms": self.choose([20, 50, 100, 300]), "permanent": True},
                {"local_clear_ms": TRIP_DELAY_MS // 2} if self.profile in ("delays", "backup") else {}]
            variants[0] |= variants[2]
            self.add_event(self.generator.uniform(100, self.duration_ms - 3500), "fault",
                           element=self.choose(["line", "line", "bus"] + ["tie_line"] * 3 * (self.area_count > 1)),
                           **self.generator.choices(variants, weights=[20, 25, 55])[0])

    def draw_target(self) -> str:
        return self.choose(MASTER_TARGETS * (4 if self.profile == "masters" else 1) + [
            "random_substations:1", "random_substations:1", f"random_substations:{max(1, self.area_size // 3)}",
            "witnesses:1", "witnesses:1" if self.area_size < 8 else "witnesses:3",
            *["substations"] * self.draw_flag(0.3)])

    def draw_disk(self) -> str:
        return self.choose({"kills": ["keep", "power_loss"], "losses": ["old", "empty", "corrupt"]}.get(
            self.profile, ["keep", "keep", "power_loss", "power_loss", "old", "empty", "corrupt"]))

    def add_partition(self, at_ms: float, length_ms: int) -> None:
        names = [f"s{index:04d}" for index in range(self.area_size * self.area_count)]
        minority = self.generator.sample(names, self.generator.randint(1, len(names) // 2))
        masters = self.generator.sample(["holder", "standby"], 2)
        senders, receivers = self.generator.sample(
            [[*minority, masters[0]], [*(name for name in names if name not in minority), masters[1]]], 2)
        is_one_way = self.draw_flag(0.3)
        for sender in senders:
            for receiver in receivers:
                self.add_event(at_ms, "cut", target=sender, peer=receiver, one_way=is_one_way, duration_ms=length_ms)

    def add_path_failure(self, action: str, at_ms: float, length_ms: int) -> None:
        target = self.draw_target()
        other_master = "standby" if target == "holder" else "holder"
        peer = self.choose(["all", "all", "substations", "random_substations:2", other_master, other_master]
                           if target in MASTER_TARGETS else ["all", "holder", "standby", "masters"])
        if peer != "all" and self.draw_flag(0.5):
            target, peer = peer, target
        impairment = {"extra_delay_ms": self.choose([0, 3, 6, 20]), "loss_percent": self.choose([1, 10, 40])}
        self.add_event(at_ms, action, target=target, peer=peer, one_way=self.draw_flag(0.5), duration_ms=length_ms,
                       **(impairment if action == "impair" else {}))

    def add_clock_failure(self, at_ms: float, length_ms: int) -> None:
        if self.draw_flag(0.8):
            offset_ms = self.choose([-1, 1]) * self.choose([0.04, 0.3, 2, 8, 50, 400, 900, 3000, 60_000, 3_600_000])
            self.add_event(at_ms, "clock_step", target=self.draw_target(), duration_ms=length_ms, offset_ms=offset_ms)
        else:
            self.add_event(at_ms, "clock_drift", target=self.draw_target(), duration_ms=length_ms,
                           drift_ppm=self.choose([-500, -50, 50, 500]))

    def overlaps_event(self, start_ms: float, end_ms: float, actions: tuple[str, ...]) -> bool:
        """Keeps restarts out of a `dc_loss`: the station would run with breakers that fail, unknown to the record."""
        return any(event["action"] in actions and event["at_ms"] <= end_ms
                   and start_ms <= event["at_ms"] + event.get("duration_ms", 0) for event in self.events)

    def add_dc_loss(self, at_ms: float, length_ms: int) -> None:
        if not self.overlaps_event(at_ms, at_ms + length_ms, ("dc_loss", "restart")):
            name = f"fault{len(self.events)}"
            self.add_event(at_ms, "dc_loss", target=f"terminal:{name}", duration_ms=length_ms)
            self.add_event(at_ms + self.generator.uniform(0, min(length_ms, 800)), "fault", name=name)

    def add_failure(self, kind: str) -> None:
        at_ms = int(self.generator.uniform(300, self.duration_ms - 5500))
        length_ms = int(min(self.choose([30, 100, 300, 700, 1500, 3000, 5000]) * self.generator.uniform(0.7, 1.3),
                            self.duration_ms - RECOVERY_TIME_MS - 300 - at_ms))
        if kind == "kill":
            if self.overlaps_event(at_ms + length_ms, at_ms + length_ms, ("dc_loss",)):
                return
            target = self.draw_target()
            self.add_event(at_ms, "kill", target=target)
            self.add_event(at_ms + length_ms, "restart", target="killed" if target in ("holder", "standby") else target,
                           disk=self.draw_disk())
        elif kind == "decision":
            self.add_event(at_ms, "kill", target="holder", on="decision", sent_count=self.generator.randint(0, 2),
                           timeout_ms=60)
            self.add_event(at_ms, "fault")
            self.add_event(at_ms + 100 + length_ms, "restart", target="killed", disk=self.draw_disk())
        elif kind in ("disk", "pause"):
            action = self.choose(["disk_stall", "disk_full"]) if kind == "disk" else kind
            self.add_event(at_ms, action, target=self.draw_target(), duration_ms=length_ms)
        elif kind == "cut_link":
            self.add_event(at_ms, kind, target=self.choose(["holder", "random_substations:1"]), duration_ms=length_ms)
        elif kind == "cut_network":
            # Only one network fails in a run, so that these events isolate no node.
            self.add_event(at_ms, kind, network=self.seed // 2 % 2, duration_ms=length_ms)
        elif kind == "dc_loss":
            self.add_dc_loss(at_ms, length_ms)
        elif kind == "trip_input":
            name = f"fault{len(self.events)}"
            self.add_event(at_ms, "instrument_failure", kind=self.choose(["trip_input_stuck", "trip_input_lost"]),
                           target=f"terminal:{name}", duration_ms=length_ms)
            self.add_event(at_ms + self.generator.uniform(-30, 30), "fault", name=name)
        elif kind == "partition":
            self.add_partition(at_ms, length_ms)
        elif kind == "clock":
            self.add_clock_failure(at_ms, length_ms)
        else:
            self.add_path_failure(kind, at_ms, length_ms)

    def add_handover_disturbances(self, at_ms: float) -> None:
        """Every clock stays within clock_error_bound_ms."""
        if self.draw_flag(0.5):
            target, peer = self.choose([
                ("holder", "standby"), ("standby", "holder"), ("holder", "witnesses:3"), ("witnesses:3", "masters"),
                ("masters", "witnesses:3"), ("holder", "substations"), ("substations", "standby"),
                ("standby", "random_substations:2"), ("holder", "random_substations:2")])
            self.add_event(at_ms + self.generator.uniform(-30, 12), "cut", target=target, peer=peer,
                           one_way=self.draw_flag(0.7), duration_ms=self.choose([5, 15, 45, 100, 250]))
        if self.draw_flag(0.4):
            self.add_event(at_ms + self.generator.uniform(-40, 15), "clock_step",
                           target=self.choose(["holder", "standby", "masters", "witnesses:3"]),
                           offset_ms=self.choose([-0.09, -0.045, 0.045, 0.09]), duration_ms=self.choose([10, 60, 200]))

    def add_holder_failure(self, at_ms: float) -> None:
        """Adds a fault, and a failure of the holder during its decision."""
        def add_restart(delay_ms: float, target: str) -> None:
            self.add_event(at_ms + delay_ms, "restart", target=target,
                           disk=self.choose(["keep", "power_loss", "old", "empty", "empty"]))

        scope = self.choose(["process", "process", "process", "host"])
        triggers: list[dict[str, Any]] = [{"on": "decision", "sent_count": self.generator.randint(0, 2)},
                                          {"on": "fault", "after_ms": [0, 22]}]
        keys = {"target": "holder", "scope": scope, "timeout_ms": 40, **self.choose(triggers)}
        kind = self.choose(["kill", "kill", "pause", "pause", "pause_then_kill", "both_paused", "standby_first",
                            "restart"])
        if kind == "standby_first":
            self.add_event(at_ms + self.generator.uniform(-10, 8), "pause", target="standby", scope=scope,
                           duration_ms=self.choose([5, 20, 60, 150]))
        if kind == "restart":
            add_restart(self.generator.uniform(0, 15), "holder")
        elif kind == "kill":
            self.add_event(at_ms, "kill", **keys)
            add_restart(self.choose([65, 80, 150, 250]), "killed")
        else:
            self.add_event(at_ms, "pause", duration_ms=self.choose([1, 2, 3, 4, 6, 10, 20, 38, 45, 70, 200]), **keys)
        self.add_event(at_ms, "fault")
        if kind == "pause_then_kill":
            add_restart(self.generator.uniform(10, 50), self.choose(MASTER_NAMES))
        if kind == "both_paused":
            self.add_event(at_ms + self.generator.uniform(10, 45), "pause", target=self.choose(MASTER_NAMES),
                           duration_ms=self.choose([4, 10, 50]))

    def add_watchdog_events(self) -> None:
        """Adds a storm with a failure of the holder every 0.3 to 1.3 s."""
        for start_ms in range(200, self.duration_ms - 5000, 1000):
            self.add_event(start_ms, "storm", count=self.generator.randint(2, self.area_size // 2 + 1),
                           duration_ms=1000)
        at_ms = 500.0
        while at_ms < self.duration_ms - 5500:
            self.add_handover_disturbances(at_ms)
            self.add_holder_failure(at_ms)
            at_ms += self.generator.uniform(300, 1300)

    def add_rollout_events(self) -> None:
        """Restarts each node once in each deployment, in a random order, and faults the tie lines throughout."""
        names = [f"s{index:04d}" for index in range(self.area, 2 * self.area_size, 2)]
        for start_ms in DEPLOYMENT_TIMES_MS:
            for name in names:
                self.add_event(start_ms + self.generator.uniform(0, DEPLOYMENT_DURATION_MS), "restart", target=name)
            for index, role in enumerate(self.generator.sample(["primary", "standby"], 2)):
                self.add_event(start_ms + DEPLOYMENT_DURATION_MS / 2 * (index + self.generator.uniform(0, 0.5)),
                               "restart", target=f"area{self.area}-{role}")
        for at_ms in range(300 + 250 * self.area, self.duration_ms - 1000, 500):
            self.add_event(at_ms, "fault", element="tie_line")

    def add_area_events(self, area: int) -> None:
        self.area = area
        if self.profile == "watchdog":
            self.add_watchdog_events()
        else:
            self.add_faults()
            for _ in range(self.generator.randint(*(2, 6) if self.profile in ("partitions", "rollouts") else (3, 10))):
                self.add_failure(self.choose(PROFILES[self.profile]))
        if self.profile == "rollouts":
            self.add_rollout_events()
        self.add_event(self.duration_ms - RECOVERY_TIME_MS, "restore_nodes")
        self.add_event(self.duration_ms - 200, "restore_nodes")

    def make_tables(self) -> dict[str, dict[str, Any]]:
        is_watchdog = self.profile == "watchdog"
        tables: dict[str, dict[str, Any]] = {
            "grid": {"substations": self.area_size * self.area_count, "areas": self.area_count},
            "network": {"delay_ms": self.choose([[1, 3], [2, 5], [2, 9]] + [[6, 9]] * is_watchdog),
                        "loss_percent": self.choose([0, 0.1, 1]),
                        "jitter_ms": self.choose([0, 0.3] + [2] * is_watchdog),
                        "duplicate_percent": self.choose([0, 0, 2])}}
        if is_watchdog:
            # This table keeps the default timers on a host with few cores.
            tables["authority"] = {"bid_interval_ms": 0.5}
        if self.profile in ("stations", *COMBINED_PROFILES):
            tables["grid"]["station_layouts"] = "mixed"
        if self.profile in ("networks", *COMBINED_PROFILES):
            tables["network"]["network_count"] = 2
        if self.profile == "delays":
            tables["protection"] = {"trip_delay_ms": TRIP_DELAY_MS}
        if self.profile == "backup":
            tables["protection"] = {"trip_delay_ms": TRIP_DELAY_MS, "dead_station_delay_ms": DEAD_STATION_DELAY_MS}
        return tables


def generate_scenario(seed: int, profile: str, substation_count: int) -> str:
    """Returns TOML with the recorder's directives. An odd seed kills and pauses whole hosts."""
    generator = ScenarioGenerator(seed, profile, substation_count)
    for area in range(generator.area_count):
        generator.add_area_events(area)
    lines = ["# random_queries", "# option --no-busy-polling", "# option --no-dedicated-cores"]
    lines += ["# random_orders"] * (generator.draw_flag(0.8) or profile == "rollouts")
    lines += ["# rollout"] * (profile == "rollouts")
    lines += ["# pause_watchdogs"] * (profile == "watchdog" and seed % 4 < 2)
    lines += [f"seed = {seed}", f"duration_ms = {generator.duration_ms}"]
    for name, table in generator.make_tables().items():
        lines += format_table(f"[{name}]", table)
    for event in sorted(generator.events, key=itemgetter("at_ms")):
        if event["action"] in ("kill", "restart", "pause"):
            has_host_scope = generator.draw_flag(0.5) if profile in COMBINED_PROFILES else seed % 2
            event.setdefault("scope", "host" if has_host_scope else "process")
        lines += format_table("[[event]]", event)
    return "\n".join(lines) + "\n"
