"""Tests the transient test itself: that its verdicts and validation can fail, and that its shortcuts are exact."""

import os
import tempfile
import unittest
from pathlib import Path

import numpy as np

from emt import validation
from emt.case_classes import draw_scenario
from emt.case_store import CURRENT_STEP_A, Case, Event, read_case, read_samples, write_case
from emt.failures import draw_failure
from emt.networks import NETWORKS
from emt.primary import load_waveforms
from emt.product import Product, run_driver
from emt.verdicts import judge_events

PROGRAM_DIRECTORY = Path(os.environ["WABP_BUILD"], "bin")
PRODUCT = Product(PROGRAM_DIRECTORY / "wabp", PROGRAM_DIRECTORY / "emt_replay", core_count=2)
LINE_FAULT = "230kv/setting_error-1-030"


def get_case_path(name: str) -> Path:
    return Path(os.environ["WABP_CASES"], f"{name}.json")


def summarize_verdict(case: Case, *events: tuple[str, str, float]) -> tuple[list[str], int]:
    """Each event is (type, zone, delay after the case's event). Returns the outcomes and the healthy trip count."""
    verdict = judge_events(case, [Event(type=kind, zone=zone, time_ms=case["event_ms"] + delay_ms)
                                  for kind, zone, delay_ms in events])
    return [outcome.outcome for outcome in verdict.outcomes], len(verdict.healthy_trips)


class VerdictTest(unittest.TestCase):
    def test_judges_the_events_of_a_fault_on_bc(self) -> None:
        case = read_case(get_case_path(LINE_FAULT))
        for event, expected in [(("trip", "BC", 3), (["tripped"], 0)), (("trip", "BC", -3), (["missed"], 1)),
                                (("trip", "BC", 101), (["missed"], 1)), (("trip", "CD", 3), (["missed"], 1)),
                                (("refusal", "BC", 3), (["refused"], 0)), (("refusal", "CD", 3), (["missed"], 0)),
                                (("trip", "breaker of BC at B230", 70), (["missed"], 0)),
                                (("trip", "breaker of BC at B230", 125), (["missed"], 1))]:
            with self.subTest(event=event):
                self.assertEqual(summarize_verdict(case, event), expected)

    def test_reclosing_onto_a_fault_requires_a_second_trip(self) -> None:
        case = read_case(get_case_path("230kv/three_pole_reclosing-1-001"))
        second_trip = ("trip", "DA", case["faults"][1]["inception_ms"] - case["event_ms"] + 3)
        self.assertEqual(summarize_verdict(case, ("trip", "DA", 3)), (["tripped", "missed"], 0))
        self.assertEqual(summarize_verdict(case, ("trip", "DA", 3), second_trip), (["tripped", "tripped"], 0))
        self.assertEqual(summarize_verdict(case, ("trip", "breaker of DA at A230", 200))[1], 1)

    def test_textbook_relay_keeps_its_trip_times(self) -> None:
        for name, zone, expected_ms in [("arc-1-036", "B230", 605.2), ("ct_saturation-1-030", "BC", 605.0),
                                        ("mutual_coupling-1-029", "T1", 617.1)]:
            with self.subTest(name=name):
                (trip,) = read_case(get_case_path(f"230kv/{name}"))["textbook_events"]
                self.assertEqual(trip["zone"], zone)
                self.assertAlmostEqual(trip["time_ms"], expected_ms, delta=0.1)


class ValidationTest(unittest.TestCase):
    def test_detects_an_error_of_five_percent(self) -> None:
        scenario = draw_scenario(NETWORKS["400kv"], 1, "base", 0)
        scenario.end_s = scenario.event_s + 0.09
        waveforms = load_waveforms(scenario, None)

        def list_exceeded_limits() -> list[str]:
            figures = validation.validate_waveforms("base", scenario, waveforms)
            return [name for name, value in figures.items() if value > validation.LIMITS[name]]

        self.assertEqual(list_exceeded_limits(), [])
        waveforms.fault_currents[:] *= 1.05
        self.assertEqual(list_exceeded_limits(), ["fault_current_error"])
        waveforms.currents[0, :, waveforms.times > scenario.event_s - 0.02] *= 1.05
        self.assertEqual(list_exceeded_limits(), ["kcl_error_pu", "settling_error_pu", "fault_current_error"])
        scenario.faults[0].extinction_s, scenario.reclose_s = scenario.event_s + 0.02, scenario.event_s + 0.06
        self.assertIn("extinct_fault_current_a", list_exceeded_limits())


class StoreTest(unittest.TestCase):
    def test_samples_lose_only_their_quantization(self) -> None:
        case, network = read_case(get_case_path(LINE_FAULT)), NETWORKS["230kv"]
        samples = np.random.default_rng(1).uniform(-1e5, 1e5, (len(network.bus_kv) + 2 * len(network.terminals), 3, 50))
        with tempfile.TemporaryDirectory() as directory:
            write_case(Path(directory), case, samples)
            errors = abs(read_samples(Path(directory, f"{LINE_FAULT}.json"), network) - samples)
        self.assertLessEqual(errors[:len(network.bus_kv)].max(), 0.5)
        self.assertLessEqual(errors[len(network.bus_kv):].max(), CURRENT_STEP_A / 2)


class InjectionTest(unittest.TestCase):
    def test_each_failure_equals_a_run_of_records_that_contain_it(self) -> None:
        """The driver estimates only the failed part of a record again, and runs it on a copy of the state."""
        path, network = get_case_path(LINE_FAULT), NETWORKS["230kv"]
        case = read_case(path)
        # Without noise, an open channel reads exactly 0 in both runs.
        case["noise_a"] = case["noise_v"] = 0
        failures = [failure for number in range(16) if (failure := draw_failure(case, number, 1)).timing != "load"]
        product = PRODUCT._replace(core_count=1)
        *runs, plain_events = run_driver(product, path, case, failures)
        self.assertEqual(plain_events, run_driver(product, path, case, [])[0])
        self.assertGreater(len({str(events) for events in runs}), 2)
        instruments = [*network.bus_kv, *(" at ".join(terminal) for terminal in network.terminals)]
        for failure, events in zip(failures, runs):
            samples = read_samples(path, network)
            start = int(np.ceil(failure.start_ms * network.record_rate_hz / 1e3))
            samples[instruments.index(failure.instrument), failure.phases, start:] *= failure.gain
            with tempfile.TemporaryDirectory() as directory, self.subTest(failure=failure.format_summary()):
                write_case(Path(directory), case, samples)
                (expected,) = run_driver(product, Path(directory, f"{LINE_FAULT}.json"), case, [])
                self.assertEqual(*([event for event in run if event["type"] == "trip" and event["time_ms"] < 800]
                                   for run in (events, expected)))


if __name__ == "__main__":
    unittest.main()
