"""One collector fails while a run writes and readers check every answer."""

import shutil
import signal

import pytest
from conftest import wait_until
from live_run import saved, two_machines, wait_for_saved
from standing import RATE, Collectors, finish_cleanly, flip_bits, listing, start_load


def saving_goes_on(lastin, collectors):
    wait_for_saved(lastin, saved(lastin, *collectors.flags) + RATE // 2, *collectors.flags)


def state_of(lastin, collectors, slot):
    return lastin.json("status", *collectors.flags)[slot]["state"]


def killed(lastin, collectors):
    collectors.kill(1)
    assert state_of(lastin, collectors, 1) == "down"
    yield
    collectors.start(1)


def paused(lastin, collectors):
    collectors.send(signal.SIGSTOP, 1)
    yield
    collectors.send(signal.SIGCONT, 1)


def out_of_space(lastin, collectors):
    collectors.limit_files(1, 0)
    wait_until(lambda: state_of(lastin, collectors, 1) == "failing")
    yield
    collectors.limit_files(1, 1 << 40)


def empty_disk(lastin, collectors):
    collectors.kill(1)
    collectors.wipe(1)
    yield
    collectors.start(1)


def old_disk(lastin, collectors):
    collectors.kill(1)
    shutil.copytree(collectors.folder(1), lastin.folder / "old")
    collectors.start(1).ready()
    saving_goes_on(lastin, collectors)
    collectors.kill(1)
    collectors.wipe(1)
    (lastin.folder / "old").rename(collectors.folder(1))
    yield
    collectors.start(1)


def flipped_bits(lastin, collectors):
    collectors.kill(1, number=signal.SIGTERM)
    flip_bits(collectors.folder(1) / "store.db", 20, seed=1)
    yield
    collectors.start(1)


def flipped_structure(lastin, collectors):
    collectors.kill(1, number=signal.SIGTERM)
    flip_bits(collectors.folder(1) / "store.db", 2000, seed=2, end=4 * 4096)
    yield
    collectors.start(1)


def disk_removed_while_running(lastin, collectors):
    (collectors.folder(1) / "store.db").unlink()
    yield


def survive(lastin, collectors, fault, stays_sure=True):
    load = start_load(lastin, *collectors.flags, "--readers", 4)
    wait_for_saved(lastin, RATE, *collectors.flags)
    before = listing(lastin, "--to", RATE - 1, *collectors.flags)
    for _ in fault(lastin, collectors):
        saving_goes_on(lastin, collectors)
        assert listing(lastin, "--to", RATE - 1, *collectors.flags) == before
    collectors.ready().whole_again()

    # The one that failed is now one of only two.
    collectors.kill(0)
    collectors.wipe(0)
    saving_goes_on(lastin, collectors)
    result = finish_cleanly(load)
    assert result["reads"]["checked"] > 0
    assert result["reads"]["unsure"] == 0 or not stays_sure
    assert listing(lastin, "--to", RATE - 1, *collectors.flags) == before
    flaws = lastin.json("verify", *collectors.flags, status=3)[0]["flaws"]
    assert [(flaw["collector"], flaw["kind"]) for flaw in flaws] == [
        (collectors.addresses[0], "unreachable")]


@pytest.mark.parametrize("fault", [
    killed, paused, out_of_space, empty_disk, old_disk, flipped_bits, flipped_structure,
    disk_removed_while_running])
def test_nothing_is_lost_to_one_fault_and_then_a_second(lastin, fault):
    survive(lastin, Collectors(lastin).start().ready(), fault)


def test_nothing_is_lost_to_a_cut_cable_and_then_a_crash(lastin):
    near, far = two_machines(lastin)

    def cut_off(lastin, collectors):
        far.ip("link set cable down")
        yield
        far.ip("link set cable up")

    # A third host, since two copies on one would not be saved.
    near.ip("address add 10.9.0.3/24 dev cable")
    places = [(near, near.address), (far, far.address), (near, "10.9.0.3")]
    survive(near, Collectors(near, places=places).start().ready(), cut_off)


def test_saving_pauses_while_the_cable_to_the_second_of_two_hosts_is_cut(lastin):
    near, far = two_machines(lastin)
    places = [(near, near.address), (far, far.address), (near, near.address)]

    def cut_off(near, collectors):
        def stored():
            rows = near.json("verify", *collectors.flags, status=None)
            return max(row["generations"] for row in rows if row["barrier"] == "step")

        far.ip("link set cable down")
        # It triggers over a second after the cut.
        unsent = wait_for_more(stored, RATE)
        wait_for_more(stored, 1)
        near.run("why", "step", unsent, *collectors.flags, status=3)
        far.ip("link set cable up")
        collectors.ready()
        wait_until(lambda: near.run("why", "step", unsent, *collectors.flags,
                                    status=None).returncode == 0, what="saving again")
        yield

    def wait_for_more(count, more):
        goal = count() + more
        wait_until(lambda: count() > goal, what="more entries on the near host")
        return goal

    survive(near, Collectors(near, places=places).start().ready(), cut_off, stays_sure=False)


def test_a_replacement_at_another_address_takes_the_slot(lastin):
    def replaced(lastin, collectors):
        collectors.kill()
        collectors.wipe(1)
        collectors.addresses[1] = collectors.addresses[1].replace("127.0.0.1", "127.0.0.2")
        collectors.flags[1] = ",".join(collectors.addresses)
        collectors.start()

    collectors = Collectors(lastin, 4).start().ready()
    load = start_load(lastin, *collectors.flags, "--barriers", 20)
    wait_for_saved(lastin, RATE, *collectors.flags)
    count = finish_cleanly(load)["saved"]
    replaced(lastin, collectors)
    collectors.ready().whole_again()
    assert saved(lastin, *collectors.flags) == count
