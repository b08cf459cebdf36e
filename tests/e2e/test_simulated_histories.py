"""The checks of the fault schedules, on what the simulators record."""

import pytest

from test_history import expect
from tests.history import check, simulated, stalled
from tests.history.events import load


def test_simulated_replay(tmp_path):
    simulated.record_replay(tmp_path, seed=1, steps=600)
    expect(check.judge(load(tmp_path)), "last_is_the_truth chains_are_whole final_never_changes")


@pytest.mark.parametrize("record, seed", [(stalled.record_solver, 41), (stalled.record_tasks, 2)])
def test_a_crowded_machine(record, seed):
    expect(stalled.judge_seed(record, seed), "causes_are_their_links totals_charge_only_lost_time")


@pytest.mark.parametrize("seed", range(1, 4))
def test_store_simulator(seed):
    expect(simulated.judge_store_seed(seed), "record_is_what_was_sent final_never_changes")
