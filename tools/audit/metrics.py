"""The masters' Prometheus metrics. Each check yields its violations."""

from .control_room import EVENT_DELAY, has_failure, has_trip_signals, list_undisturbed_trips
from .history import History
from .orders import find_inhibitions
from .status import MAX_STATUS_AGE, find_covered_zones, list_area_statuses
from .timeline import overlaps
from .violations import KeyedViolations, deduplicate_violations

ON_TIME_METRIC = "wabp_outcomes_total on_time"


@deduplicate_violations
def check_trip_counts(history: History) -> KeyedViolations:
    """A master counts no more timely trips than had signals. Together the masters count each undisturbed one."""
    windows = {entry.window for entry in history.decisions + history.executions
               if has_trip_signals(history, entry.window)}
    for name, samples in history.metric_samples.items():
        master = history.node_ids[name]
        area = history.master_areas[master]
        undisturbed_trips = list_undisturbed_trips(history, master)
        for sample in samples:
            start, end, count = sample["started_at"], sample["ended_at"], sample["values"][ON_TIME_METRIC]
            signal_count = sum(area in history.get_zone_areas(window.zone)
                               and history.first_command_times.get(window, 0) <= end for window in windows)
            if count > signal_count:
                yield name, f"{name} counted {count} trips at {history.format_time(end)}; {signal_count} had signals"
            min_count = sum(window.start < start - EVENT_DELAY and not history.is_down(master, window.start, end)
                            and any((entry.master, entry.window) == (master, window) for entry in history.decisions)
                            for window in undisturbed_trips)
            if count < min_count:
                yield name, f"{name} counted {count} trips at {history.format_time(end)}; expected {min_count} or more"


@deduplicate_violations
def check_zone_counts(history: History) -> KeyedViolations:
    """The holder counts the zones of each confirmed order as unprotected, and none while every status lists none."""
    inhibitions = find_inhibitions(history)
    area_statuses = [(status, area) for status, area in list_area_statuses(history) if not status["source"]]
    for name, samples in history.metric_samples.items():
        area_index = history.master_areas[history.node_ids[name]]
        for sample in samples:
            start, end = sample["started_at"] - MAX_STATUS_AGE, sample["ended_at"]
            count = sample["values"]["wabp_unprotected_zones"]
            label = f"{name} counted {count} unprotected zones at {history.format_time(end)}"
            if not sample["values"]["wabp_holds_authority"]:
                continue
            zones = {zone for inhibition in inhibitions if inhibition.is_confirmed(start, end)
                     for zone in find_covered_zones(history, area_index, inhibition, start, end)}
            if count < len(zones) and not has_failure(history, start, end):
                yield name, f"{label}; confirmed orders cover {len(zones)}"
            span = (start, end + MAX_STATUS_AGE)
            lists = [area["unprotected_zones"] for status, area in area_statuses if area["area"] == area_index
                     and overlaps([(status["started_at"], status["ended_at"])], *span)]
            change_times = [(time, time) for failure in history.failure_spans for time in failure]
            if (count > 0 and len(lists) > 2 and not any(lists) and not overlaps(change_times, *span)
                    and not any(inhibition.may_be_in_force(*span) for inhibition in inhibitions)):
                yield name, f"{label}; the status lists none"
