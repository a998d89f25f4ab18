"""The type of a check, and the removal of repeated violations."""

from functools import wraps
from typing import Callable, Hashable, Iterator

from .history import History

Check = Callable[[History], Iterator[str]]
# The subject of each violation, such as a window, and its description.
KeyedViolations = Iterator[tuple[Hashable, str]]


def deduplicate_violations(check: Callable[[History], KeyedViolations]) -> Check:
    """Reports only the first violation of each subject, because many answers or datagrams repeat it."""
    @wraps(check)
    def run_check(history: History) -> Iterator[str]:
        descriptions: dict[Hashable, str] = {}
        for subject, description in check(history):
            descriptions.setdefault(subject, description)
        yield from descriptions.values()

    return run_check
