"""A job together with its collectors, as a batch system suspends or kills it."""

import contextlib
import uuid

import psutil
from conftest import free_ports, wait_until
from live_run import FOREVER, Machine, family, lockstep, wait_for_saved

NO_LOCKS = ["--store", "shared-fs/store"]  # For programs that preload shared_fs.


class OtherMachine(Machine):
    """It has the same files, but a name and a boot of its own."""

    def __init__(self, lastin, name="far"):
        self._lastin = lastin
        (lastin.folder / f"{name}.boot").write_text(f"{uuid.uuid4()}\n")
        holder = lastin.spawn("unshare", "--map-root-user", "--mount", "--uts", "sh", "-ec",
                              "hostname $0; mount --bind $0.boot /proc/sys/kernel/random/boot_id; "
                              "echo made; exec sleep 3600", name)
        assert holder.stdout.readline(), holder.stderr.read()
        self._enter = ["nsenter", "--target", str(holder.pid), "--mount", "--uts", "--user",
                       "--preserve-credentials", "env", f"--chdir={lastin.folder}"]


def start_with_own_collectors(lastin, *store, **options):
    """Starts the run `night`, and returns all its processes once each collector has a status.
    The three collectors come first, and then their wardens."""
    hosts = ",".join(f"127.0.0.1:{port}" for port in free_ports(2))
    flags = [lastin.workload(lockstep(2, FOREVER)), "--run", "night", "--hosts", hosts,
             "--key-file", lastin.key_file(), *store]
    launchers = [lastin.start("replay", *flags, "--host-index", index, **options)
                 for index in range(2)]
    wait_for_saved(lastin, 20, *store)
    wait_until(lambda: [row["state"] for row in lastin.json("status", *store, status=None)
                        if row["kind"] == "collector"] == ["up"] * 3, 60, "three collectors")
    folder = "job-" + lastin.json("runs", *store)[0]["id"]
    collectors = [one for one in psutil.process_iter(["cmdline"])
                  if any(word.endswith(folder) for word in one.info["cmdline"] or [])]
    assert len(collectors) == 3
    wardens = [one.parent() for one in collectors]
    return collectors + wardens + [one for launcher in launchers
                                   for one in (psutil.Process(launcher.pid), *family(launcher))]


def kill_for_good(collector):
    """Kills a job's collector, and first the warden that would start it again."""
    warden = collector.parent()
    assert warden.name() == "lastin-warden"
    warden.kill()
    collector.kill()


@contextlib.contextmanager
def suspended(processes):
    try:
        for process in processes:
            process.suspend()
        yield
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
