"""Builds the scenario files of the benchmarks."""

import json
import random
from dataclasses import dataclass

Event = dict[str, str | float]

FAULTS_PER_SECOND = 20
# An armed kill has 0.5 s to meet a fault, and the restarted master has 1 s to become fit before its peer is killed.
KILL_CYCLE_MS = 1500


@dataclass(frozen=True)
class Scenario:
    duration_s: int
    events: list[Event]
    substation_count: int = 120
    delay_ms: tuple[float, float] = (2, 9)
    # Whether monitoring.py sends queries and orders during the run.
    is_monitored: bool = False
    # Whether the substations use Sampled Values and GOOSE.
    has_process_bus: bool = False

    def format_toml(self, seed: int) -> str:
        lines = [
            f"seed = {seed}", f"duration_ms = {1000 * self.duration_s + 500}",
            "[grid]", f"substations = {self.substation_count}", "areas = 1",
            "[network]", f"delay_ms = {list(self.delay_ms)}", "jitter_ms = 0.2", "loss_percent = 0.1",
            "loss_burst_length = 2",
        ]
        for event in self.events:
            lines += ["[[event]]", "area = 0", *(f"{key} = {json.dumps(value)}" for key, value in event.items())]
        return "\n".join(lines) + "\n"


def make_storm_event(duration_s: int, faults_per_second: int = FAULTS_PER_SECOND) -> Event:
    return {"action": "storm", "at_ms": 0, "count": faults_per_second * duration_s, "duration_ms": 1000 * duration_s,
            "zipf_exponent": 1.2}


def make_storm(duration_s: int, is_monitored: bool = False, has_process_bus: bool = False) -> Scenario:
    return Scenario(duration_s, [make_storm_event(duration_s)], is_monitored=is_monitored,
                    has_process_bus=has_process_bus)


def make_uniform_storm(duration_s: int) -> Scenario:
    """Without a Zipf law the faults fall on many lines, and so on many path delays."""
    return Scenario(duration_s, [make_storm_event(duration_s) | {"zipf_exponent": 0}], has_process_bus=True)


def make_overload(duration_s: int) -> Scenario:
    """Three times the substations give each master three times the frames."""
    return Scenario(duration_s, [make_storm_event(duration_s, 10 * FAULTS_PER_SECOND)], substation_count=360)


def make_pauses(duration_s: int) -> Scenario:
    """Pauses the holder every 1.5 s for 5 to 500 ms, log-uniformly; every other pause starts in mid-decision."""
    events = [make_storm_event(duration_s)]
    for index, at_ms in enumerate(range(200, 1000 * duration_s - 1000, 1500)):
        pause: Event = {"action": "pause", "at_ms": at_ms, "target": "holder",
                        "duration_ms": round(5 * 100 ** random.random(), 1)}
        events.append(pause | {"on": "decision"} if index % 2 == 0 else pause)
    return Scenario(duration_s, events)


def make_kills(duration_s: int, delay_ms: tuple[float, float] = (2, 9), standby_extra_ms: float = 0) -> Scenario:
    """Kills the holder in mid-decision and restarts it after a power loss, once in each KILL_CYCLE_MS.

    The kills alternate between before its first command and between its first two commands."""
    cycle: list[Event] = [{"action": "restart", "at_ms": 900, "target": "killed", "disk": "power_loss"}]
    if standby_extra_ms:
        cycle.append({"action": "impair", "at_ms": 0, "target": "standby", "extra_delay_ms": standby_extra_ms,
                      "duration_ms": 900})
    kill_count = 1000 * duration_s // KILL_CYCLE_MS
    events = [make_storm_event(duration_s)]
    events += [{"action": "kill", "at_ms": 400 + index * KILL_CYCLE_MS, "target": "holder", "on": "decision",
                "sent_count": index % 2} for index in range(kill_count)]
    events += [event | {"repeat": kill_count, "every_ms": KILL_CYCLE_MS} for event in cycle]
    return Scenario(duration_s, events, delay_ms=delay_ms)


def make_quiet(duration_s: int) -> Scenario:
    """Alternates power swings and overloads, with no fault."""
    repetition: Event = {"duration_ms": 2000, "repeat": duration_s // 6, "every_ms": 6000}
    return Scenario(duration_s, [repetition | {"action": "power_swing", "at_ms": 0},
                                 repetition | {"action": "overload", "at_ms": 3000}])
