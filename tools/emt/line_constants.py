"""Phase impedance and capacitance matrices. Overhead lines use Carson's equations with an earth of 100 ohm m."""

from typing import NamedTuple

import numpy as np

from .arrays import Array
from .networks import CableDesign, Network


class PhaseConstants(NamedTuple):
    """For one kilometre, at the nominal frequency."""

    conductor_ohm: float
    # In the return path that all conductors share.
    return_ohm: float
    reactance_ohm: Array
    capacitance_f: Array


class SequenceConstants(NamedTuple):
    """For the whole line."""

    positive_ohm: complex
    zero_ohm: complex
    positive_siemens: float
    zero_siemens: float


def average_blocks(matrix: Array) -> Array:
    """Returns `matrix` for ideal transposition: only zero sequence couples two circuits."""
    result = np.empty_like(matrix)
    for row in range(0, len(matrix), 3):
        for column in range(0, len(matrix), 3):
            block = matrix[row:row + 3, column:column + 3]
            own, mutual = np.trace(block) / 3, (block.sum() - np.trace(block)) / 6
            result[row:row + 3, column:column + 3] = (
                mutual + (own - mutual) * np.eye(3) if row == column else block.mean())
    return result


def compute_phase_constants(network: Network, line_names: list[str], is_transposed: bool) -> PhaseConstants:
    """The lines of `line_names` are coupled."""
    design = network.lines[line_names[0]].design
    if isinstance(design, CableDesign):
        own, mutual = design.positive_ohm_per_km, (design.zero_ohm_per_km - design.positive_ohm_per_km) / 3
        return PhaseConstants(own.real, mutual.real, own.imag * np.eye(3) + mutual.imag,
                              design.farad_per_km * np.eye(3))
    x, height = np.array(design.positions_m[:3 * len(line_names)], float).T
    distance = np.hypot(x[:, None] - x, height[:, None] - height)
    image_distance = np.hypot(x[:, None] - x, height[:, None] + height)
    identity = np.eye(len(x))
    earth_depth_m = 658.5 * (100 / network.frequency_hz) ** 0.5
    reactance = network.omega * 2e-4 * np.log(earth_depth_m / (distance + design.geometric_mean_radius_m * identity))
    capacitance = np.linalg.inv(1.7975e7 * np.log(image_distance / (distance + design.radius_m * identity)))
    if is_transposed:
        reactance, capacitance = average_blocks(reactance), average_blocks(capacitance)
    return PhaseConstants(design.conductor_ohm_per_km, np.pi**2 * network.frequency_hz * 1e-4, reactance, capacitance)


def compute_sequence_constants(network: Network, line_name: str) -> SequenceConstants:
    constants = compute_phase_constants(network, [line_name], is_transposed=True)
    impedance = constants.conductor_ohm * np.eye(3) + constants.return_ohm + 1j * constants.reactance_ohm
    return SequenceConstants(*((matrix[0, 0] + weight * matrix[0, 1]) * network.lines[line_name].length_km
                               for matrix in (impedance, network.omega * constants.capacitance_f)
                               for weight in (-1, 2)))
