"""The marker of an expected failure in a Python test; expected_failure.hpp has the one for GoogleTest."""


def assert_known_bug(issue: str, actual: object, *, expected: object, symptom: object) -> None:
    """Passes only if `actual` is `symptom`, the wrong result of the open bug `issue`.

    Replace the call with assertEqual(actual, expected) once the bug is fixed.
    """
    if actual == expected:
        raise AssertionError(f'the known bug "{issue}" no longer shows: remove it here and from the known issues')
    if actual != symptom:
        raise AssertionError(f'the result is {actual!r}; expected {expected!r}, or {symptom!r} for the bug "{issue}"')
