"""Open bugs are tests too. Each is in known/, and names its line of docs/known-issues.md:

    @known_issue("top-misses-a-node")
    def test_top_names_the_slow_node(lastin):
        lastin.run("replay", ...)       # A broken set-up fails the gate, as in any test.
        top = lastin.json("top")
        with promised():
            assert top[0]["node"] == 3  # Only this is expected to fail.

A bug can fail to show by chance, so a test that passes is tried again, with a new `lastin`.
With LASTIN_CONTROL=1, a test that looks at CONTROL leaves its trigger out, and must pass.
Once the bug is fixed, the test loses both and moves out of known/.
As a program, this counts the known issues.
"""

import contextlib
import functools
import os
import re
from pathlib import Path

import pytest

FOLDER = Path(__file__).resolve().parent / "known"
PAGE = FOLDER.parents[2] / "docs" / "known-issues.md"

TRIES = 10
CONTROL = int(os.environ.get("LASTIN_CONTROL", 0))

marked = set()


class BrokenPromise(Exception):
    pass


@contextlib.contextmanager
def promised():
    """Holds the assertions of the promised behaviour, and nothing else that can fail."""
    try:
        yield
    except AssertionError as failure:
        raise BrokenPromise(failure) from failure


def known_issue(name):
    """If no try shows the bug, the test fails, so that no fixed bug stays listed."""
    marked.add(name)

    def mark(test):
        @functools.wraps(test)
        def tries(**fixtures):
            test(**fixtures)
            if first := fixtures.get("lastin"):
                first.close()
                for number in range(2, TRIES + 1):
                    (folder := first.folder / f"try{number}").mkdir()
                    with contextlib.closing(type(first)(folder)) as lastin:
                        test(**{**fixtures, "lastin": lastin})

        expected = pytest.mark.xfail(reason=name, raises=BrokenPromise, strict=True)
        return test if CONTROL else expected(tries)

    return mark


def is_known_issue(item, error):
    return (isinstance(error, BrokenPromise) and item.path.parent == FOLDER
            and all(mark.kwargs.get("reason") in marked for mark in item.iter_markers("xfail")))


def listed():
    return set(re.findall(r"`([a-z0-9.]+(?:-[a-z0-9.]+)+)`", PAGE.read_text()))


if __name__ == "__main__":
    print(f"Known issues: {len(listed())}, each with a test that is expected to fail. "
          "docs/known-issues.md lists them, and `make test-second` runs those tests.")
