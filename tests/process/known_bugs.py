"""Expected failures for the open bugs that the README lists."""

import pytest


class KnownBugError(Exception):
    """The symptom of an open bug. Any other exception, as from a broken setup, fails the test."""


def mark_known_bug(reason, is_deterministic=True):
    """Return the marker of a test that raises KnownBugError.

    If `is_deterministic`, the test fails once the bug no longer shows.
    """
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=is_deterministic)


def check_promise(is_kept, symptom):
    """Raise KnownBugError with `symptom` unless `is_kept`."""
    if not is_kept:
        raise KnownBugError(symptom)
