"""Every fault schedule, at its usual length. tests/history/README.md has the long runs."""

import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.history import check
from tests.history.events import load
from tests.history.scenarios import SCENARIOS

AT_ONCE = max(2, len(os.sched_getaffinity(0)) // 4)
ALWAYS = ("chains_are_whole final_never_changes final_is_never_lost in_order_with_no_gap "
          "all_is_there_in_the_end summaries_match_the_records causes_are_their_links "
          "totals_charge_only_lost_time state_says_how_it_ended")
RUNTIME = "subscribers_agree record_is_what_was_sent last_is_the_truth"
MPI = "results_keep_their_bits last_rank_is_the_truth generations_are_the_calls finalize_returns"
# The checks that must have had something to judge. The longest schedules start first.
EXERCISED = {
    "five_hosts": "status_names_the_missing record_blames_the_missing death_is_reported",
    "mpi_hosts": "status_names_the_missing record_blames_the_missing solver_never_waits "
                 "a_crash_loses_only_the_end no_healthy_rank_is_accused",
    "c_api": "status_names_the_missing record_blames_the_missing death_is_reported "
             "recover_is_safe_twice",
    "two_hosts": "every_lost_host_is_named death_is_reported",
    "endings": "recover_is_safe_twice death_is_reported finalize_returns every_node_finishes",
    "nodes": "status_names_the_missing record_blames_the_missing death_is_reported",
    "lost_root": "death_is_reported every_lost_host_is_named",
    "splits": "status_names_the_missing record_blames_the_missing every_lost_host_is_named",
    "crashes": "three_copies_again saved_within_a_second strangers_get_nothing "
               "deleted_stays_deleted",
    "outages": "buffer_is_bounded recover_is_safe_twice exits_with_its_own_status "
               "every_node_finishes",
    "cuts": "saved_within_a_second status_shows_a_lost_collector delays_are_the_cause",
    "blackouts": "saved_means_two_copies too_few_means_unsure unsure_within_two_seconds",
    "sick_disks": "saved_within_a_second status_shows_a_lost_collector one_fault_slows_no_read",
    "crowd": "records_are_spread saved_within_a_second",
    "mpi_outages": "solver_never_waits exits_with_its_own_status recover_is_safe_twice",
    "mpi_ranks": "status_names_the_missing record_blames_the_missing a_crash_loses_only_the_end",
    "mpi_cuts": "solver_never_waits a_crash_loses_only_the_end",
    "mpi_agents": "solver_never_waits a_crash_loses_only_the_end no_healthy_rank_is_accused",
    "mpi_lost_agents": "solver_never_waits a_crash_loses_only_the_end no_healthy_rank_is_accused",
    "repairs": "last_is_the_truth three_copies_again repair_keeps_the_damaged_file",
}
# These run a second time with --transport udp.
EXERCISED.update({f"{name}-udp": EXERCISED[name] for name in ("nodes", "c_api")})


def expect(verdicts, exercised):
    assert not check.failed(verdicts), check.report(verdicts)
    assert [name for name in exercised.split() if verdicts[name][0] == 0] == []


@pytest.fixture(scope="module")
def recordings(request, tmp_path_factory):
    """Schedules mostly wait, so several are recorded at once."""
    def record(name, folder):
        schedule, _, transport = name.partition("-")
        # Left to pytest, its errors would go to whichever test comes first.
        done = subprocess.run(
            [sys.executable, "-B", "-m", "tests.history.scenarios", schedule, folder],
            env={**os.environ, "LASTIN_TRANSPORT": transport or "auto"},
            cwd=Path(__file__).parents[2], timeout=300, stderr=subprocess.PIPE, text=True)
        assert done.returncode == 0, done.stderr
        return folder

    wanted = [item.callspec.params["name"] for item in request.session.items
              if item.originalname == "test_real_processes"]
    with ThreadPoolExecutor(AT_ONCE) as pool:
        started = {name: pool.submit(record, name, tmp_path_factory.mktemp(name))
                   for name in wanted}
    return started


def judge(folder):
    return check.judge(load(folder))


@pytest.fixture(scope="module")
def verdicts(recordings):
    """After the last recording, so that no schedule shares its cores with a judge."""
    with ProcessPoolExecutor(AT_ONCE) as pool:
        return {name: recording if recording.exception() else pool.submit(judge, recording.result())
                for name, recording in recordings.items()}


@pytest.mark.parametrize("name", EXERCISED)
def test_real_processes(verdicts, name):
    own = MPI if name.startswith("mpi") else "" if name == "repairs" else RUNTIME
    expect(verdicts[name].result(), f"{ALWAYS} {own} {EXERCISED[name]}")


def test_no_schedule_is_forgotten():
    assert {name.partition("-")[0] for name in EXERCISED} == SCENARIOS.keys()
