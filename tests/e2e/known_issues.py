"""Open bugs are tests too. Each is in known/, and names its line of the README's known issues:

    @known_issue("top-misses-a-node")
    def test_top_names_the_slow_node(lastin):
        lastin.run("replay", ...)       # A broken set-up fails the gate, as in any test.
        top = lastin.json("top")
        with promised():
            assert top[0]["node"] == 3  # Only this is expected to fail.

Once the bug is fixed, the test loses both and moves out of known/.
As a program, this counts the known issues.
"""

import contextlib
import re
from pathlib import Path

import pytest

FOLDER = Path(__file__).resolve().parent / "known"
README = FOLDER.parents[2] / "README.md"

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
    """A pass fails too, so the bug must show every time, and no fixed bug stays listed."""
    marked.add(name)
    return pytest.mark.xfail(reason=name, raises=BrokenPromise, strict=True)


def is_known_issue(item, error):
    return (isinstance(error, BrokenPromise) and item.path.parent == FOLDER
            and all(mark.kwargs.get("reason") in marked for mark in item.iter_markers("xfail")))


def listed():
    section = README.read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return set(re.findall(r"^- `([a-z0-9-]+)`: ", section, re.MULTILINE))


if __name__ == "__main__":
    print(f"Known issues: {len(listed())}, each with a test that is expected to fail. "
          "README.md lists them.")
