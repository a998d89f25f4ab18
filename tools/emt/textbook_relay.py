"""The baseline: percentage differential (87L, 87B, 87T) with a one-cycle DFT and an external-fault detector.

It uses currents only, in per unit of 100 MVA, and is evaluated at every sample.
"""

import numpy as np

from .arrays import Array
from .line_constants import compute_sequence_constants
from .networks import SAMPLES_PER_CYCLE, TRANSFORMER, Network, Terminal

CYCLE = SAMPLES_PER_CYCLE
MIN_PICKUP_PU = 0.4
CHARGING_MARGIN = 2.5
# The restraint is the sum of the current magnitudes.
SLOPE1, SLOPE2, BREAKPOINT_PU = 0.2, 0.6, 20
SECURITY_COUNT = CYCLE // 4
# The detector asserts if the restraint rises by this much for 1/8 cycle without a rise of the differential current.
EXTERNAL_RISE_PU, EXTERNAL_RATIO, EXTERNAL_COUNT = 3, 0.2, CYCLE // 8
SECURE_SLOPE, SECURE_COUNT = 0.8, CYCLE
SECOND_HARMONIC_RATIO = 0.15


def sum_window(values: Array, length: int) -> Array:
    totals = np.cumsum(values, axis=-1)
    totals[..., length:] -= totals[..., :-length].copy()
    return totals


def compute_phasors(samples: Array, order: int = 1) -> Array:
    rotation = np.exp(-2j * np.pi * order * np.arange(samples.shape[-1]) / CYCLE)
    return np.asarray(sum_window(samples * rotation, CYCLE) * 2**0.5 / CYCLE)


def has_persisted(condition: Array, count: int) -> Array:
    return np.asarray(sum_window(condition.astype(int), count) == count)


def find_trip_time(network: Network, zone: str, currents: dict[Terminal, Array]) -> float | None:
    """Returns the milliseconds from the start of the record to the trip of `zone`, or None."""
    samples = np.array([currents[terminal] / network.get_base_current(terminal[1])
                        for terminal in network.get_zone_terminals(zone)], float)
    if zone == TRANSFORMER:
        samples[0] = (samples[0] - np.roll(samples[0], 1, axis=0)) / 3**0.5
        samples[1] -= samples[1].mean(axis=0)
    charging_pu = (compute_sequence_constants(network, zone).positive_siemens * network.line_kv**2 / 100
                   if zone in network.lines else 0)
    phasors = compute_phasors(samples)
    operate, restraint = abs(phasors.sum(axis=0)), abs(phasors).sum(axis=0)
    is_picked_up = operate > max(MIN_PICKUP_PU, CHARGING_MARGIN * charging_pu)
    if zone == TRANSFORMER:
        second_harmonic = abs(compute_phasors(samples.sum(axis=0), 2))
        is_picked_up &= ~(is_picked_up & (second_harmonic > SECOND_HARMONIC_RATIO * operate)).any(axis=0)
    changes = samples - np.roll(samples, CYCLE, axis=-1)
    changes[..., :CYCLE] = 0
    restraint_rise = abs(changes).sum(axis=0)
    is_external = has_persisted(
        (restraint_rise > EXTERNAL_RISE_PU) & (abs(changes.sum(axis=0)) < EXTERNAL_RATIO * restraint_rise),
        EXTERNAL_COUNT)
    is_secure_mode = np.logical_or.accumulate(is_external, axis=-1)
    threshold = SLOPE1 * restraint + (SLOPE2 - SLOPE1) * np.maximum(restraint - BREAKPOINT_PU, 0)
    is_tripped = np.where(is_secure_mode,
                          has_persisted(is_picked_up & (operate > SECURE_SLOPE * restraint), SECURE_COUNT),
                          has_persisted(is_picked_up & (operate > threshold), SECURITY_COUNT)).any(axis=0)
    is_tripped[:2 * CYCLE] = False
    return 1e3 * int(is_tripped.argmax()) / network.record_rate_hz if is_tripped.any() else None


def find_trips(network: Network, currents: dict[Terminal, Array], unmetered_buses: list[str]) -> dict[str, float]:
    """Returns the trip time of each zone that trips. A bus with an unmetered feeder has no 87B."""
    times = {zone: find_trip_time(network, zone, currents) for zone in [*network.branch_buses, *network.bus_kv]
             if zone not in unmetered_buses}
    return {zone: time for zone, time in times.items() if time is not None}
