"""A short form of tests/history/night.py, with one fault of each kind."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("rate", [[], ["--solver"]], ids=["40 a second", "solver"])
def test_recording_goes_on_whichever_part_of_lastin_fails(tmp_path, rate):
    done = subprocess.run(
        [sys.executable, "-B", "-m", "tests.history.night", tmp_path, "--faults", "7", *rate],
        cwd=Path(__file__).parents[2], timeout=300, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 0, done.stderr
