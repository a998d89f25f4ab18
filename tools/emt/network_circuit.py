"""Builds the circuit of one scenario."""

import math

from .circuit import GROUND, Circuit, make_phase_nodes
from .line_circuit import add_lines
from .networks import PHASES, TRANSFORMER
from .scenario import AngleMotion, Breaker, Closure, Fault, Inverter, Scenario, Source, SwitchedShunt

RAMP_DURATION_S = 0.1
SOURCE_DAMPING_RATIO = 150
INVERTER_LIMIT_PU = 1.2
SLIP_TIME_CONSTANT_S = 0.1


def format_motion(motion: AngleMotion | None, order: int, start_s: float) -> str:
    """Returns a term to append to the angle of harmonic `order`. The angle and the frequency are continuous."""
    if not motion:
        return ""
    age = f"uramp(time-{start_s})"
    swing = f"({math.radians(motion.swing_degrees) / 2})*(1-cos({2 * math.pi * motion.swing_hz}*{age}))"
    slip = f"({2 * math.pi * motion.slip_hz})*({age}-{SLIP_TIME_CONSTANT_S}*(1-exp(-{age}/{SLIP_TIME_CONSTANT_S})))"
    return f"+{order}*({swing}+{slip}+({math.pi * motion.ramp_hz_per_s})*{age}*{age})"


def get_fault_ammeter(fault_index: int, phase: str) -> str:
    return f"V_fault{fault_index or ''}_{phase}"


class NetworkCircuit(Circuit):
    def __init__(self, scenario: Scenario) -> None:
        super().__init__()
        self.scenario = scenario
        self.network = network = scenario.network
        self.omega = 2 * math.pi * scenario.frequency_hz
        for bus in network.bus_kv:
            self.add_stray_capacitance(make_phase_nodes(bus))
            self.add_feeder(bus)
        for element, bus in network.terminals:
            for phase, closures in zip(PHASES, scenario.breakers.get((element, bus), Breaker()).poles):
                self.add_pole(f"{bus}_{phase}", f"{element}_{bus}_{phase}", f"V_{element}_{bus}_{phase}", closures)
        groups = [[name] for name in network.lines]
        line_fault_nodes: dict[int, list[str]] = {}
        for names in [network.parallel_lines, *groups[2:]] if scenario.has_mutual_coupling else groups:
            line_fault_nodes |= add_lines(self, scenario, names)
        self.add_transformer()
        for bus, megawatts in scenario.unmetered_loads_mw.items():
            self.add_load(make_phase_nodes(bus), bus, megawatts, is_grounded=False)
        for index, fault in enumerate(scenario.faults):
            self.add_fault(index, fault, line_fault_nodes.get(index) or self.get_station_fault_nodes(fault))

    def add_load(self, nodes: list[str], bus: str, megawatts: float, is_grounded: bool) -> None:
        impedance = self.network.bus_kv[bus] ** 2 / complex(megawatts, -0.25 * megawatts)
        neutral = self.make_node()
        self.add_element("R", neutral, 0, 0.1 if is_grounded else 1e6)
        for node in nodes:
            self.add_series(node, neutral, R=impedance.real, L=impedance.imag / self.network.omega)

    def add_source(self, nodes: list[str], bus: str, source: Source) -> None:
        reactance = self.network.bus_kv[bus] ** 2 / source.short_circuit_mva
        resistance = reactance / source.x_over_r
        neutral = self.make_node()
        neutral_ratio = (source.z0_over_z1 - 1) / 3
        self.add_series(neutral, GROUND, R=resistance * neutral_ratio, L=reactance * neutral_ratio / self.network.omega)
        peak = 2**0.5 * self.network.get_base_voltage(bus) * source.voltage_pu
        # This ramp has no slope or curvature at its ends, so it excites almost no DC offset.
        fraction = f"(time/{RAMP_DURATION_S})"
        ramp = f"(time<{RAMP_DURATION_S} ? {fraction}-sin({2 * math.pi}*{fraction})/{2 * math.pi} : 1)"
        if self.scenario.overvoltage_share:
            ramp += (f"*(1+{self.scenario.overvoltage_share}"
                     f"*min(uramp(time-{self.scenario.event_s})/{self.scenario.overvoltage_rise_s},1))")
        for index, node in enumerate(nodes):
            angle = math.radians(source.angle_degrees - 120 * index)
            terms = "+".join(f"{peak * share}*cos({order * self.omega}*time+({order * angle})"
                             f"{format_motion(source.motion, order, self.scenario.event_s)})"
                             for order, share in [(1, 1.0), *self.scenario.harmonics])
            emf, inner = self.make_node(), self.make_node()
            self.add_element("B", emf, neutral, f"V={ramp}*({terms})")
            self.add_element("R", emf, inner, resistance - reactance / SOURCE_DAMPING_RATIO)
            self.add_element("L", inner, node, reactance / self.network.omega)
            self.add_element("R", inner, node, reactance * SOURCE_DAMPING_RATIO)

    def add_grounding_transformer(self, nodes: list[str], zero_sequence_ohm: float) -> None:
        previous = GROUND
        for node in nodes:
            following = self.make_node()
            self.add_element("E", following, previous, node, 0, 1 / 3)
            previous = following
        end = self.make_node()
        self.add_series(previous, end, R=zero_sequence_ohm / 15, L=zero_sequence_ohm / self.network.omega)
        ammeter = self.add_element("V", end, 0, 0)
        for node in nodes:
            self.add_element("F", node, 0, ammeter, 1)

    def add_inverter(self, nodes: list[str], bus: str, inverter: Inverter) -> None:
        """Adds a grid-following, positive-sequence current source with reactive priority, behind a YNd transformer."""
        peak_voltage = 2**0.5 * self.network.get_base_voltage(bus)
        peak_current = 2**0.5 * self.network.inverter_mva * 1e3 / (3**0.5 * self.network.bus_kv[bus])
        a, b, c = (f"v({node})" for node in nodes)
        # A complex-coefficient filter separates the positive (ip) and negative (in) sequence of the voltage.
        alpha_error = f"120*((2*{a}-{b}-{c})/{3 * peak_voltage}-v(ip_alpha)-v(in_alpha))"
        beta_error = f"120*(({b}-{c})/{3**0.5 * peak_voltage}-v(ip_beta)-v(in_beta))"
        for prefix, omega in (("ip", self.omega), ("in", -self.omega)):
            self.add_state(f"{alpha_error}-({omega})*v({prefix}_beta)", f"{prefix}_alpha")
            self.add_state(f"{beta_error}+({omega})*v({prefix}_alpha)", f"{prefix}_beta")
        self.add_element("B", "i_magnitude", 0, "V=sqrt(v(ip_alpha)*v(ip_alpha)+v(ip_beta)*v(ip_beta)+1e-3)")
        magnitude = "max(v(i_magnitude),0.03)"
        enable = f"min(max((time-0.07)/0.04,0),1)*min(max(({inverter.stop_s}-time)/0.01,0),1)"
        reactive = f"min(max(2*(0.9-{magnitude}),0),{INVERTER_LIMIT_PU})"
        active = f"min({inverter.power_pu}/{magnitude},sqrt(max({INVERTER_LIMIT_PU**2}-v(i_q)*v(i_q),1e-4)))"
        self.add_state(f"({enable}*{reactive}-v(i_q))/0.003", "i_q")
        self.add_state(f"({enable}*{active}-v(i_d))/0.003", "i_d")
        alpha, beta = "(v(i_d)*v(ip_alpha)+v(i_q)*v(ip_beta))", "(v(i_d)*v(ip_beta)-v(i_q)*v(ip_alpha))"
        for index, node in enumerate(nodes):
            angle = 2 * math.pi * index / 3
            self.add_element(
                "B", 0, node, f"I={peak_current}*(({math.cos(angle)})*{alpha}+({math.sin(angle)})*{beta})/{magnitude}")
            self.add_series(node, GROUND, R=300, C=0.3e-6)
        self.add_grounding_transformer(nodes, 0.15 * self.network.bus_kv[bus] ** 2 / self.network.inverter_mva)

    def add_switched_shunt(self, nodes: list[str], bus: str, shunt: SwitchedShunt) -> None:
        reactance = self.network.bus_kv[bus] ** 2 / abs(shunt.mvar)
        for index, node in enumerate(nodes):
            inner = self.make_node()
            self.add_pole(node, inner, f"V_shunt_{index}", [Closure(shunt.close_s[index])])
            if shunt.mvar > 0:
                self.add_series(inner, GROUND, R=0.5, L=2e-3, C=1 / (self.network.omega * reactance))
                self.add_element("R", inner, 0, 1e6)
            else:
                self.add_series(inner, GROUND, R=reactance / 300, L=reactance / self.network.omega)

    def add_feeder(self, bus: str) -> None:
        nodes = make_phase_nodes(f"feeder_{bus}")
        self.add_stray_capacitance(nodes)
        self.add_load(nodes, bus, self.scenario.loads_mw[bus], self.scenario.are_loads_grounded)
        if bus == self.network.inverter_bus and self.scenario.inverter:
            self.add_inverter(nodes, bus, self.scenario.inverter)
        elif bus in self.scenario.sources:
            self.add_source(nodes, bus, self.scenario.sources[bus])
        if bus == self.network.transformer_buses[1]:
            self.add_grounding_transformer(nodes, 15)
        if self.scenario.switched_shunt and self.scenario.switched_shunt.bus == bus:
            self.add_switched_shunt(nodes, bus, self.scenario.switched_shunt)

    def add_transformer(self) -> None:
        """Adds a YNd1 bank of three single-phase units, with a knee at 1.2 pu and 0.25 pu of air-core reactance."""
        high_bus, low_bus = self.network.transformer_buses
        high, low = make_phase_nodes(f"{TRANSFORMER}_{high_bus}"), make_phase_nodes(f"{TRANSFORMER}_{low_bus}")
        self.add_stray_capacitance(high + low)
        base_ohm = self.network.line_kv**2 / self.network.transformer_mva
        half_leakage = {"R": 0.0015 * base_ohm,
                        "L": self.network.transformer_reactance_pu / 2 * base_ohm / self.network.omega}
        turns_ratio = self.network.get_base_voltage(high_bus) / (1e3 * self.network.bus_kv[low_bus])
        rated_flux = 2**0.5 * self.network.get_base_voltage(high_bus) / self.network.omega
        rated_current = 2**0.5 * self.network.get_base_voltage(high_bus) / base_ohm
        for index in range(3):
            core, winding, inner = self.make_node(), self.make_node(), self.make_node()
            self.add_series(high[index], core, **half_leakage)
            self.add_element("R", core, 0, 1000 * base_ohm)
            flux = f"v({self.add_state(f'v({core})/{rated_flux}')})"
            total = f"({flux}+({self.scenario.residual_flux_pu[index]}))"
            self.add_element(
                "B", core, 0, f"I={rated_current}*(0.002*{flux}+(uramp({total}-1.2)-uramp(-{total}-1.2))/0.19)")
            self.add_series(core, winding, **half_leakage)
            ammeter = self.add_element("V", winding, inner, 0)
            self.add_element("E", inner, 0, low[index], low[(index + 1) % 3], turns_ratio)
            self.add_element("F", low[(index + 1) % 3], low[index], ammeter, turns_ratio)

    def get_station_fault_nodes(self, fault: Fault) -> list[str]:
        return make_phase_nodes({"bus": fault.element, "feeder": f"feeder_{fault.element}",
                                 "transformer": f"{TRANSFORMER}_{self.network.transformer_buses[0]}"}[fault.kind])

    def add_fault(self, index: int, fault: Fault, nodes: list[str]) -> None:
        star = self.make_node()
        if fault.rise_s:
            share = f"min(max((time-{fault.inception_s})/{fault.rise_s},1e-5),1)"
            self.add_element("B", star, 0, f"I=v({star})*{share}/{fault.ground_ohm}")
        else:
            self.add_element("R", star, 0, fault.ground_ohm if "g" in fault.phases else 1e7)
        # A line reactor's trapped DC current has no zero crossing, and would keep a temporary fault conducting.
        chop_s = fault.extinction_s + 1 / self.scenario.frequency_hz if fault.zone and fault.extinction_s else None
        for phase, node in zip(PHASES, nodes):
            if phase not in fault.phases:
                continue
            ammeter, inner = get_fault_ammeter(index, phase), self.make_node()
            self.add_pole(node, inner, ammeter, [Closure(fault.inception_s, fault.extinction_s)], chop_s)
            if fault.arc:
                start, inner = inner, self.make_node()
                self.add_arc(start, inner, ammeter, fault.arc, fault.inception_s)
            self.add_series(inner, star, R=fault.phase_ohm, L=fault.loop_inductance_h)


def build_netlist(scenario: Scenario) -> str:
    bus_nodes = [node for bus in scenario.network.bus_kv for node in make_phase_nodes(bus)]
    return NetworkCircuit(scenario).format_netlist(bus_nodes, scenario.end_s)
