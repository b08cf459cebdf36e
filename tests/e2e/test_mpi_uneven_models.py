"""The right op and rank, in models whose shape invites another."""

import pytest

from bench.mpi.jobs import OPENMPI
from mpi_programs import SANITIZER, build, record, sanitizer_options, saved  # noqa: F401
from step_clocks import TIE_NS, Witness, charged_ns
from unstalled import unstalled

HALF_A_DELAY_S = 0.2


@pytest.fixture
def model(lastin, build):  # noqa: F811
    return lambda name, ranks=2: unstalled(lastin, HALF_A_DELAY_S, lambda: record(
        lastin, OPENMPI, ranks, build(OPENMPI, "uneven_models.c", "-fopenmp"), name))


def test_the_work_of_every_step_is_not_called_seldom_beside_a_lone_solver(lastin, model):
    model("lone_solver")
    seldom = [row for row in lastin.json("profile") if "seldom" in (row["op"] or "")]
    assert sum(row["share"] for row in seldom) < 0.3


def test_a_rank_that_is_always_slow_is_not_named_after_its_one_off(lastin, model):
    model("always_slow")
    row = next(row for row in lastin.json("top", "--by", "node") if row["node"] == 1)
    assert row["usual"] and row["worst"]["op"] == "physics", row


def test_a_thread_that_waits_in_mpi_leads_to_the_late_ranks_thread(lastin, model):
    model("tiles")
    cause = lastin.json("why", "step", 80)[0]["cause"]
    assert (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", 1), cause


def test_a_wait_for_hundreds_of_requests_leads_to_the_late_rank(lastin, model):
    model("many_tags")
    cause = lastin.json("why", "step", 80)[0]["cause"]
    assert (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", 1), cause


def test_thousands_of_names_do_not_stall_the_agent(lastin, model):
    model("names", 1)
    [run] = lastin.json("runs")
    assert (run["state"], run["saved"]) == ("ended", 500 if SANITIZER else 15_000)


def steps_late_between_polls(lastin):
    """Those in which, by their own clocks, the ranks lost little but rank 1's 40 ms of work."""
    witness = Witness(lastin.folder, 2)
    clean = [step for step in range(50, 100, 5)
             if witness.lost_ns(step, 0) + witness.lost_ns(step, 1) < 48_000_000]
    assert clean, "free some cores"
    return [lastin.json("why", "step", step)[0] for step in clean]


@pytest.mark.parametrize("name", ["polls", "polls_twice"])
def test_a_rank_that_works_longer_between_polls_is_the_cause(lastin, model, name):
    model(name)
    for step in steps_late_between_polls(lastin):
        cause = step["cause"]
        assert (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", 1), cause
        assert not cause["op"].startswith("MPI_") and cause["excess_ns"] > 30_000_000, cause


def test_with_a_window_it_is_not_known_whether_that_was_work(lastin, model):
    model("polls_and_window")
    for step in steps_late_between_polls(lastin):
        assert (step["cause"]["kind"], step["cause"]["node"]) == ("unknown", 1), step["cause"]


def test_a_region_between_polls_says_that_it_is_work(lastin, model):
    model("polls_and_regions")
    work_ns = {row["node"]: row["work_ns"] for row in lastin.json("profile", "--by", "rank")}
    assert work_ns[1] > (100 * 10 + 11 * 200) * 190_000


@pytest.mark.parametrize("name", ["backoff", "flag"])
def test_a_rank_that_spins_between_polls_while_it_waits_is_not_the_cause(lastin, model, name):
    model(name)
    cause = lastin.json("why", "step", 80)[0]["cause"]
    assert (cause["kind"], cause["scope"], cause["node"]) == ("op", "node", 1), cause


@pytest.mark.parametrize("name", ["sent_late", "sent_early"])
def test_a_poller_is_charged_only_for_how_late_it_took_its_message(lastin, model, name):
    model(name)
    witness, records = Witness(lastin.folder, 2), saved(lastin)
    judged = 0
    for step in range(50, 100, 10):
        (poller, sender), record = witness.steps[step], records[step - 1]
        sent_ns, evidence = sender.second_ended.wall_ns, witness.evidence(step, record)
        late_ns = poller.left.wall_ns - sent_ns + witness.lost_in_barrier_ns(step - 1, 0)
        assert charged_ns(record, 0) <= late_ns + TIE_NS, evidence
        if poller.second_ended is None:
            continue
        judged += 1
        assert charged_ns(record, 1) > 30_000_000, evidence
        worked_ns = (poller.second_ended.wall_ns - sent_ns
                     - poller.arrived.off_core_ns(since=poller.second_began))
        if worked_ns > max(15_000_000, 0.8 * late_ns):
            assert charged_ns(record, 0) > worked_ns / 2, evidence
    assert judged, "free some cores"
