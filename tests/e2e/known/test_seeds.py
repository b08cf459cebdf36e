"""Open bugs that simulated runs show, at seeds beyond those that their own tests try."""

import os
import re
import subprocess

import pytest
from conftest import BUILD
from known_issues import known_issue, promised


def output_of(program, test, seeds):
    done = subprocess.run([BUILD / "bin" / program, f"--gtest_filter={test}"], text=True,
                          capture_output=True, env={**os.environ, "LASTIN_SEEDS": str(seeds)})
    assert done.returncode in (0, 1) and "[ RUN      ]" in done.stdout, done.stdout + done.stderr
    return done.stdout


@known_issue("one-slow-link-in-100-is-missed")
def test_every_slow_host_is_named():
    output = output_of("agent_test", "SlowLink.ItsHostIsNamed", 25)
    missed = int(re.search(r"(\d+) of 100 missed", output)[1])
    with promised():
        assert missed == 0


@known_issue("delays-lost-among-workers")
@pytest.mark.parametrize("seed", [1027, 1517, 1665])
def test_one_delay_is_charged_what_it_cost(seed):
    output = output_of("sim_test", f"Seeds/OneDelay.*/{seed}", seed + 1)
    with promised():
        assert "FAILED" not in output


@known_issue("many-slow-nodes-raise-the-common-part")
def test_the_common_part_of_a_delay_is_right_though_many_nodes_lose_more():
    output = output_of("sim_test", "Seeds/GeneratedPeers.*/358", 359)
    with promised():
        assert "FAILED" not in output
