"""Plants a violation just outside the cause of each exemption of tools/audit.

See journal/bugs/audit-excuses-too-much.md.
"""

import json
import tomllib
import unittest
from collections import defaultdict
from types import SimpleNamespace
from typing import Any

from audit.formats import MILLISECOND, Window
from audit.history import CONFIG_MISMATCH, EXECUTED, INTERRUPTED, History
from audit.orders import BREAKER_FAILURE_KIND, Setting
from audit.random_scenario import generate_scenario
from audit.rows import check_filters, find_row_errors
from audit.status import list_symptoms
from audit.timeline import NEVER, Timeline

INCEPTION = 5000 * MILLISECOND
WINDOW = Window(0, 1, INCEPTION)


class ScriptedHistory(History):
    """A run with one fault on the line between `west` and `east`, which both ends trip."""

    def __init__(self) -> None:
        Timeline.__init__(self, SimpleNamespace(node_names=["west", "east"], started_at=0, ended_at=20 * INCEPTION), [])
        self.zones = [SimpleNamespace(id=0, area=0, name="line", breakers=[
            SimpleNamespace(substation=node, terminal=node) for node in (0, 1)])]
        self.faults = [SimpleNamespace(zone=0, periods=[SimpleNamespace(start=INCEPTION, end=INCEPTION + 50_000_000)])]
        self.trips = [SimpleNamespace(breaker=breaker, time=INCEPTION + 10 * MILLISECOND) for breaker in (0, 1)]
        self.scenario = {"network": {"delay_ms": [2, 6]}}
        self.trip_delays = defaultdict(int)
        self.epoch_masters, self.new_areas, self.final_rows, self.commands = {}, {}, [], []
        self.executions, self.statuses = [], []
        self.rollout_span = (NEVER, NEVER)
        self.is_random, self.watchdog_pause_count = False, 0

    def start_rollout(self) -> None:
        self.new_areas, self.rollout_span = {0: 1}, (0, NEVER)


def make_row(outcome: str, **members: Any) -> dict[str, Any]:
    return {"id": "0-1-5000", "area": 0, "outcome": outcome, "reason": None, "conflict": False, "latency_ms": None,
            "master": None, "executed_substations": [], "missing_substations": []} | members


class AuditExemptionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = ScriptedHistory()

    def list_row_errors(self, row: dict[str, Any]) -> list[str]:
        answer = {"source": "area0-primary", "complete": True}
        return list(find_row_errors(self.history, answer, row, {WINDOW: {"west", "east"}}))

    def list_alarm_symptoms(self, alarm: str) -> set[str]:
        area = {"alarms": [{"alarm": alarm, "nodes": ["west"]}], "unprotected_zones": [], "unsaved_decisions": 0}
        return list_symptoms(self.history, {"started_at": 18 * INCEPTION, "ended_at": 18 * INCEPTION}, area)

    def test_complete_answer_must_not_refuse_a_tripped_fault_of_a_moving_zone(self) -> None:
        row = make_row("refused", reason="missing_frames")
        errors = ["is of a fault that was tripped; the final answer lacks that row"]
        self.assertEqual(self.list_row_errors(row), errors)
        self.history.start_rollout()
        self.assertEqual(self.list_row_errors(row), errors)

    def test_interrupted_trip_must_not_name_substations_that_sent_every_signal(self) -> None:
        row = make_row("late", reason="past_deadline", missing_substations=["west"])
        errors = ["names ['west'] as missing, which executed"]
        self.assertEqual(self.list_row_errors(row), errors)
        row["reason"] = "interrupted"
        self.assertEqual(self.list_row_errors(row), errors)
        for substation, verdict, expected in ((1, INTERRUPTED, errors), (0, INTERRUPTED, []), (0, EXECUTED, errors)):
            self.history.executions.append(SimpleNamespace(window=WINDOW, substation=substation, verdict=verdict))
            self.assertEqual(self.list_row_errors(row), expected)

    def test_area_filter_must_keep_the_rows_of_a_zone_that_moves_later(self) -> None:
        self.history.exports = {"rows": [make_row("on_time")], "filters": [
            {"option": "--area", "value": 0, "stdout": json.dumps({"decisions": []})}]}
        errors = ["the filter --area 0 differs in the rows ['0-1-5000']"]
        self.assertEqual(list(check_filters(self.history)), errors)
        self.history.new_areas, self.history.rollout_span = {0: 1}, (10 * INCEPTION, NEVER)
        self.assertEqual(list(check_filters(self.history)), errors)
        self.history.start_rollout()
        self.assertEqual(list(check_filters(self.history)), [])

    def test_long_paths_explain_no_failure_of_the_second_network(self) -> None:
        symptoms = {"the alarm network_b_failed for west"}
        self.assertEqual(self.list_alarm_symptoms("network_b_failed"), symptoms)
        self.history.scenario["network"]["delay_ms"] = [2, 8]
        self.assertEqual(self.list_alarm_symptoms("network_b_failed"), symptoms)
        # Only the node's own alarm at the start of the run shows that its route is too long.
        for name, started_at, expected in (("east", 0, symptoms), ("west", INCEPTION, symptoms), ("west", 0, set())):
            self.history.statuses = [{"started_at": started_at, "ended_at": started_at + 10 * MILLISECOND, "areas": [
                {"alarms": [{"alarm": "network_b_failed", "nodes": [name]}]}]}]
            self.assertEqual(self.list_alarm_symptoms("network_b_failed"), expected)
        # A failure that begins before that status ends may be the alarm's cause.
        for failure_time, expected in ((5 * MILLISECOND, symptoms), (300 * MILLISECOND, set())):
            self.history.failure_spans = [(failure_time, INCEPTION)]
            self.assertEqual(self.list_alarm_symptoms("network_b_failed"), expected)

    def test_rejected_command_explains_a_mismatch_only_for_60_seconds(self) -> None:
        self.history.start_rollout()
        symptoms = {"the alarm config_mismatch for west"}
        self.assertEqual(self.list_alarm_symptoms("config_mismatch"), symptoms)
        for substation, time, expected in ((0, INCEPTION, symptoms), (1, 7 * INCEPTION, symptoms),
                                           (0, 7 * INCEPTION, set())):
            self.history.commands = [SimpleNamespace(verdict=CONFIG_MISMATCH, time=time, substation=substation)]
            self.assertEqual(self.list_alarm_symptoms("config_mismatch"), expected)

    def test_failure_explains_an_overflow_only_for_60_seconds(self) -> None:
        symptoms = {"the alarm capacity_exceeded for west"}
        self.assertEqual(self.list_alarm_symptoms("capacity_exceeded"), symptoms)
        for span, expected in (((0, 5 * INCEPTION), symptoms), ((19 * INCEPTION, NEVER), symptoms),
                               ((0, 7 * INCEPTION), set())):
            self.history.failure_spans = [span]
            self.assertEqual(self.list_alarm_symptoms("capacity_exceeded"), expected)

    def test_area_order_explains_no_inhibition_of_a_tie_breaker(self) -> None:
        line = self.history.zones[0]
        line.kind, line.terminals = 0, line.breakers
        stage = SimpleNamespace(kind=BREAKER_FAILURE_KIND)
        self.history.area_configs = [({"substations": [0, 1]},)]
        self.assertTrue(Setting("area", 0).may_withhold_breaker(self.history, stage, 0))
        self.history.area_configs = [({"substations": [0]},)]
        self.assertFalse(Setting("area", 0).may_withhold_breaker(self.history, stage, 0))

    def test_backup_profile_kills_substations(self) -> None:
        targets = {event["target"] for seed in range(100)
                   for event in tomllib.loads(generate_scenario(seed, "backup", 10))["event"]
                   if event["action"] == "kill"}
        master_targets = {target for target in targets if target.startswith(("area", "holder", "standby", "masters"))}
        self.assertTrue(master_targets)
        self.assertTrue(targets - master_targets)

    def test_backup_profile_restarts_no_station_without_dc_supply(self) -> None:
        for seed in range(100):
            events = tomllib.loads(generate_scenario(seed, "backup", 10))["event"]
            self.assertFalse([restart for restart in events for loss in events
                              if (restart["action"], loss["action"]) == ("restart", "dc_loss")
                              and 0 <= restart["at_ms"] - loss["at_ms"] <= loss["duration_ms"]])


if __name__ == "__main__":
    unittest.main()
