"""Array types and numerical helpers."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]


def fit_phasors(times: Array, values: Array, frequency_hz: float, start_s: float, end_s: float) -> Array:
    """Returns the RMS phasors that fit `values` between `start_s` and `end_s`, next to a quadratic offset."""
    is_selected = (times >= start_s) & (times < end_s)
    angle = 2 * np.pi * frequency_hz * times[is_selected]
    age = times[is_selected] - start_s
    basis = np.array([np.cos(angle), -np.sin(angle), age**0, age, age**2]).T
    coefficients = values[..., is_selected] @ np.linalg.pinv(basis).T
    return np.asarray((coefficients[..., 0] + 1j * coefficients[..., 1]) / 2**0.5)


def interpolate_channels(new_times: Array, times: Array, values: Array) -> Array:
    """`values` has the shape [group, phase, sample]."""
    return np.array([[np.interp(new_times, times, phase) for phase in phases] for phases in values])
