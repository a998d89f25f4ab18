"""Draws the parts that the classes of scenarios share."""

from random import Random

from .networks import FEEDER, TRANSFORMER, Network
from .primary import START_S
from .scenario import NEVER_S, Arc, Closure, Fault, Scenario, Source

# Local relays part the contacts this long after the inception.
FAULT_DURATION_S = 0.08
STATUS_DELAY_S = 0.01
RECORD_DURATION_S = 0.22
FAULT_PHASES = ["ag", "bg", "cg"] * 3 + ["ab", "bc", "ca", "abg", "bcg", "cag", "abc", "abc", "abcg"]
FAULT_KINDS = ["line", "bus", "feeder", "line", "bus", "line", "bus", "feeder", "line", "transformer"]


def draw_steady_state(generator: Random, network: Network) -> Scenario:
    # The validation needs two cycles of steady state, also below the nominal frequency.
    event_s = round(START_S + 2.4 / network.frequency_hz, 3) + generator.uniform(0, 1 / network.frequency_hz)
    sources = {bus: Source(short_circuit_mva=mva * generator.uniform(0.6, 1.3), x_over_r=generator.uniform(10, 25),
                           z0_over_z1=generator.uniform(1.05, 1.6), voltage_pu=generator.uniform(1.0, 1.04),
                           angle_degrees=generator.uniform(*angles)) for bus, (mva, angles) in network.sources.items()}
    return Scenario(network, float(network.frequency_hz), event_s, event_s + RECORD_DURATION_S, sources,
                    loads_mw={bus: generator.uniform(*network.load_range_mw) for bus in network.bus_kv},
                    are_loads_grounded=generator.random() < 0.5)


def draw_coupled_steady_state(generator: Random, network: Network) -> Scenario:
    scenario = draw_steady_state(generator, network)
    scenario.is_transposed, scenario.has_mutual_coupling = False, True
    return scenario


def get_fault_kind(index: int) -> str:
    return FAULT_KINDS[index % len(FAULT_KINDS)]


def draw_element(generator: Random, kind: str, lines: list[str], buses: list[str]) -> str:
    return TRANSFORMER if kind == "transformer" else generator.choice(lines if kind == "line" else buses)


def draw_fault(generator: Random, network: Network, kind: str, element: str, inception_s: float,
               has_arc: bool = False) -> Fault:
    phases = generator.choice(FAULT_PHASES)
    resistance_ohm = generator.uniform(*generator.choice([(0.01, 0.3), (0.01, 0.3), (1, 20), (20, 100)]))
    arc = None
    if has_arc:
        # The resistance is then the tower footing or the station's ground grid; a tenth are flashovers to a tree.
        is_tree = kind == "line" and generator.random() < 0.1
        resistance_ohm = generator.uniform(*((40, 100) if is_tree else (2, 25) if kind == "line" else (0.02, 0.5)))
        arc = Arc(length_m=generator.uniform(2, 5), volts_per_m=generator.uniform(1000, 1500),
                  growth_per_s=generator.uniform(2, 12), time_constant_s=generator.uniform(0.5e-3, 1.2e-3),
                  fluctuations_hz=[generator.uniform(10, 35), generator.uniform(35, 90)])
    is_close_in = generator.random() < 0.2
    segment_count = len(network.lines[element].segments_km) if kind == "line" else 1
    return Fault(
        kind, element, phases, arc, segment=generator.randrange(segment_count) if segment_count > 1 else 0,
        position=generator.choice([0.005, 0.995]) if is_close_in else generator.uniform(0.02, 0.98),
        ground_ohm=resistance_ohm, phase_ohm=0.01 if "g" in phases or has_arc else resistance_ohm / 2,
        # 10 to 50 m of busbar, or for half of the feeder faults up to 4 km of line.
        loop_inductance_h=generator.uniform(1e-5, 5e-3 if kind == FEEDER and generator.random() < 0.5 else 5e-5),
        inception_s=inception_s, extinction_s=inception_s + FAULT_DURATION_S if kind == FEEDER else None)


def open_zone(generator: Random, scenario: Scenario, zone: str, inception_s: float) -> None:
    """Ends the last closure of each pole of `zone`, as local relays do after a fault at `inception_s`."""
    for terminal in scenario.network.get_zone_terminals(zone):
        breaker = scenario.get_breaker(terminal)
        part_s = inception_s + FAULT_DURATION_S + generator.uniform(0, 0.004)
        if breaker.poles[0][-1].part_s is None:
            for closures in breaker.poles:
                closures[-1] = Closure(closures[-1].close_s, part_s)
            breaker.open_intervals_s.append((part_s + STATUS_DELAY_S, NEVER_S))


def add_cleared_fault(generator: Random, scenario: Scenario, fault: Fault) -> None:
    scenario.faults.append(fault)
    if fault.zone:
        open_zone(generator, scenario, fault.zone, fault.inception_s)


def draw_closing_times(generator: Random, first_s: float) -> list[float]:
    """Returns the times of three poles with up to 3 ms of scatter."""
    delays = [0, generator.uniform(0, 0.003), generator.uniform(0, 0.003)]
    generator.shuffle(delays)
    return [first_s + delay for delay in delays]


def draw_status_time(generator: Random, close_s: float) -> float:
    return close_s + generator.uniform(-0.004, 0.006)
