"""The description of a scenario's network for `wabp plan`."""

import numpy as np

from .instruments import Instruments
from .line_constants import compute_sequence_constants
from .networks import TRANSFORMER, get_substation
from .scenario import Scenario


def format_line_rows(scenario: Scenario, setting_error: tuple[float, float], seed: list[int]) -> list[str]:
    """Each line's Z1, Z0 and B are wrong by a share within `setting_error`. Compensation is entered as a net value."""
    network, generator, rows = scenario.network, np.random.default_rng([*seed, 3]), []
    for name, line in network.lines.items():
        positive, zero, susceptance, _ = compute_sequence_constants(network, name)
        if name == network.long_line:
            positive, zero = (value - 1j * scenario.series_capacitor_ohm for value in (positive, zero))
            susceptance *= 1 - scenario.line_reactor_share
        factors = 1 + generator.choice([-1, 1], 3) * generator.uniform(*setting_error, 3)
        positive, zero, susceptance = factors * [positive, zero, susceptance]
        rows.append(f"{name},{','.join([*line.buses, ''][:3])},{line.length_km},{positive.real:.4f},"
                    f"{positive.imag:.4f},{1e6 * susceptance.real:.2f},{zero.real:.4f},{zero.imag:.4f}")
    return rows


def format_grid_tables(scenario: Scenario, instruments: Instruments, seed: list[int]) -> dict[str, str]:
    network = scenario.network
    tables = {
        "buses": ["name,substation,kv,x_km,y_km,load_mw"] + [
            "{},{},{},{},{},{:.1f}".format(bus, get_substation(bus), kv,
                                           *network.substation_positions_km[get_substation(bus)],
                                           scenario.loads_mw[bus]) for bus, kv in network.bus_kv.items()],
        "generators": ["bus,rating_mva,subtransient_x_pu"] + [
            f"{bus},{0.2 * source.short_circuit_mva:.0f},0.2" for bus, source in scenario.sources.items()],
        "transformers": ["name,from,to,rating_mva,impedance_percent,vector_group",
                         f"{TRANSFORMER},{','.join(network.transformer_buses)},{network.transformer_mva},"
                         f"{100 * network.transformer_reactance_pu},YNd1"],
        "lines": ["name,from,to,third,length_km,r_ohm,x_ohm,b_us,r0_ohm,x0_ohm",
                  *format_line_rows(scenario, instruments.setting_error, seed)],
    }
    return {f"{name}.csv": "\n".join(rows) + "\n" for name, rows in tables.items()}
