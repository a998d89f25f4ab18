"""Whether a run exercised what its scenario is for. Each check yields its violations."""

from typing import Iterator

from .history import History


def check_options(history: History) -> Iterator[str]:
    for name, config in zip(history.description.node_names, history.configs):
        if "--process-bus" in history.options and "master" not in config and not (
                {"sampled_values", "goose_trips"} <= config["equipment"].keys()):
            yield f"{name} lacks Sampled Values or GOOSE trips"


def check_load_shedding(history: History) -> Iterator[str]:
    """Each master that the scenario saturates sheds frames, and a status shows its alarm."""
    alarmed_names = {name for status in history.statuses for area in status["areas"] for alarm in area["alarms"]
                     if alarm["alarm"] == "datagrams_rejected" for name in alarm["nodes"]}
    for name, shed_count in history.shed_counts.items():
        if shed_count == 0 or name not in alarmed_names:
            yield f"{name} shed {shed_count} datagrams, and the nodes with datagrams_rejected are {alarmed_names}"
