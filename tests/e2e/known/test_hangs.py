"""Open bugs in what `status` says of a job that hangs."""

from conftest import wait_until
from known_issues import CONTROL, known_issue, promised
from model_jobs import MODELS, hang, own_cache, ring  # noqa: F401

PYTHON = ["/usr/bin/python3", "-B"]


def lasting_hang(machine):
    return wait_until(lambda: (one := hang(machine)) and one["duration_ns"] > 4e9 and one, 60,
                      "a hang in status")


@known_issue("blocked-python-rank-has-no-line")
def test_a_python_rank_that_hangs_in_a_blocking_call_has_its_function(lastin):
    ring(lastin, 3, *PYTHON, MODELS / "blocked_python_rank_has_no_line.py",
         "spin" if CONTROL else "sleep")
    [text] = [group["text"] for group in lasting_hang(lastin)["groups"] if group["ranks"] == "1"]
    with promised():
        assert "read_forcing" in text
