"""The classes of cases. A scenario class fixes the primary system, and each of its case classes the instruments."""

from collections.abc import Callable
from dataclasses import replace
from random import Random
from typing import NamedTuple

from .event_sequences import draw_evolving_fault, draw_moving_sources, draw_reclosing, draw_two_faults
from .instruments import Instruments
from .networks import Network
from .scenario import Scenario
from .single_events import draw_gradual_fault, draw_overexcitation, draw_single_fault, draw_switching

CLASS_5P = Instruments(has_errors=True)
SUBSTATION = replace(CLASS_5P, core="C800", has_cvt=True)
FIELD = replace(SUBSTATION, setting_error=(0, 0.05))
CLOCK_ERRORS = ["clock_offset", "clock_cycles", "clock_drift", "clock_step"]
# An armed wabp would open all three poles, and so prevent the reclosure that the records contain.
SHADOW_MODE_CLASSES = ["single_pole_reclosing"]


class ScenarioClass(NamedTuple):
    # "fault", "switching" or "sequence". Each group has its own number of simulations in a set.
    group: str
    draw_scenario: Callable[[Random, Network, str, int], Scenario]
    case_classes: dict[str, Instruments]


def make_classes(group: str, draw: Callable[[Random, Network, str, int], Scenario], instruments: Instruments,
                 *names: str) -> dict[str, ScenarioClass]:
    return {name: ScenarioClass(group, draw, {name: instruments}) for name in names}


SCENARIO_CLASSES = {
    "base": ScenarioClass("fault", draw_single_fault, {
        "ideal": Instruments(), "class_5p": CLASS_5P, "ct_saturation": replace(CLASS_5P, core="C400"),
        "cvt": replace(CLASS_5P, has_cvt=True), "setting_error": replace(CLASS_5P, setting_error=(0.05, 0.1))}),
    **make_classes("fault", draw_single_fault, CLASS_5P, "arc", "untransposed", "mutual_coupling", "off_nominal",
                   "harmonics", "line_reactor", "series_capacitor", "inverter", "pole_open", "unmetered_load"),
    "field": ScenarioClass("fault", draw_single_fault, {
        "field": FIELD, "vt_failure": replace(FIELD, has_vt_failure=True),
        **{name: replace(FIELD, clock_error=name) for name in CLOCK_ERRORS}}),
    "through_fault": ScenarioClass("fault", draw_single_fault, {
        **{f"through_fault_{core.lower()}": replace(FIELD, core=core) for core in ("C800", "C400", "C200")},
        **{f"declared_unmetered_{core.lower()}": replace(FIELD, core=core, are_feeders_metered=False)
           for core in ("C800", "C400")}}),
    **make_classes("switching", draw_switching, SUBSTATION, "line_energisation", "reactor_line_energisation",
                   "switch_onto_fault", "inrush", "capacitor_switching", "reactor_switching", "pole_opening"),
    **make_classes("sequence", draw_reclosing, FIELD, "three_pole_reclosing", "single_pole_reclosing",
                   "single_pole_clearing"),
    **make_classes("sequence", draw_reclosing, replace(FIELD, has_positions=False), "reclosing_without_positions"),
    **make_classes("sequence", draw_overexcitation, FIELD, "overexcitation"),
    **make_classes("sequence", draw_gradual_fault, FIELD, "gradual_fault"),
    **make_classes("sequence", draw_evolving_fault, FIELD, "evolving"),
    **make_classes("sequence", draw_two_faults, FIELD, "cross_country", "second_fault"),
    **make_classes("sequence", draw_moving_sources, FIELD, "power_swing", "out_of_step", "frequency_excursion"),
}
# case class: scenario class
CASE_CLASSES = {name: key for key, value in SCENARIO_CLASSES.items() for name in value.case_classes}


def draw_scenario(network: Network, seed: int, scenario_class: str, index: int) -> Scenario:
    generator = Random(f"{seed} {scenario_class} {index}")
    return SCENARIO_CLASSES[scenario_class].draw_scenario(generator, network, scenario_class, index)
