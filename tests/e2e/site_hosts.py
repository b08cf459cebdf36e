"""A small cluster on one machine. Each host has its own name, network, processes and clock.

Two networks join them. Their names lead to eth0, a veth, whose driver stamps what it sends. ib0 is
a macvlan, which like IPoIB does not. Nothing leads outside.
"""

import psutil
from bench.mpi.jobs import OPENMPI
from conftest import wait_until
from live_run import Machine

HUB_SPACES = ["--net", "--mount", "--uts"]
HOST_SPACES = [*HUB_SPACES, "--ipc", "--pid", "--time"]


class Host(Machine):
    """Commands run in it as they do for the `lastin` fixture."""

    def __init__(self, lastin, holder, spaces):
        self._lastin = lastin
        assert holder.stdout.readline(), holder.stderr.read()
        self.init = (psutil.Process(holder.pid).children() or [holder])[0]
        self._enter = ["nsenter", "--target", str(self.init.pid), *spaces, "env",
                       f"--chdir={lastin.folder}", "OMPI_ALLOW_RUN_AS_ROOT=1",
                       "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"]
        self.ip("link set lo up")

    def lose_power(self):
        """Its peers get no word of it."""
        self.shell("ip link set eth0 down; ip link set ib0 down")
        self.init.kill()


class Hosts(list):
    """Unless `as_root`, a user namespace gives the rights to make them. `hub` is a login host on
    eth0's network, and the only one from which `remote_shell` works."""

    def __init__(self, lastin, names, as_root=False):
        self.names = names
        user = [] if as_root else ["--user", "--preserve-credentials"]
        self.hub = hub = Host(lastin, lastin.spawn(
            "unshare", *([] if as_root else ["--map-root-user"]), *HUB_SPACES,
            "sh", "-c", "hostname hub; echo made; exec sleep 3600"), [*user, *HUB_SPACES])
        hub.address = "10.9.0.254"
        (lastin.folder / "hosts").write_text(f"127.0.0.1 localhost\n{hub.address} hub\n" + "".join(
            f"10.9.0.{number} {name}\n" for number, name in enumerate(names, 1)))
        hub.shell("mount --bind hosts /etc/hosts; ip link add name switch up type bridge; "
                  f"ip address add {hub.address}/24 dev switch; "
                  "ip link add name fabric up type veth peer name end; ip link set end up")
        for number, name in enumerate(names, 1):
            host = Host(lastin, hub.spawn(
                "unshare", *HOST_SPACES, "--mount-proc", "--monotonic", 1000 * number, "--fork",
                # A shell as the first process reaps the orphans.
                "sh", "-c", f"hostname {name}; mount -t tmpfs own /dev/shm; echo; sleep 3600; :"),
                [*user, *HOST_SPACES])
            host.address = f"10.9.0.{number}"
            hub.shell(f"ip link add name wire{number} up master switch "
                      f"type veth peer name eth0 netns {host.init.pid}; ip link add name ib0 "
                      f"link fabric netns {host.init.pid} type macvlan mode bridge")
            host.shell(f"ip address add 10.9.0.{number}/24 dev eth0; ip link set eth0 up; "
                       f"ip address add 10.8.0.{number}/24 dev ib0; ip link set ib0 up")
            self.append(host)
        wait_until(lambda: all(host.ip("link").count("state UP") == 2 for host in self)
                   and hub.shell("bridge link").count("forwarding") == len(names),
                   what="the networks")

        # In place of ssh. Like it, this passes on no variables.
        self.remote_shell = lastin.folder / "remote-shell"
        self.remote_shell.write_text("".join([
            '#!/bin/sh\nwhile [ "${1#-}" != "$1" ]; do shift; done\n',
            'host=$1\nshift\ncase $host in\n',
            *(f'{name}) set -- nsenter -t {host.init.pid} {" ".join(HOST_SPACES)} sh -c "$*" ;;\n'
              for name, host in zip(names, self)),
            'esac\nexec env -i PATH="$PATH" HOME="$PWD" ASAN_OPTIONS="$ASAN_OPTIONS" '
            'TSAN_OPTIONS="$TSAN_OPTIONS" "$@"\n']))
        self.remote_shell.chmod(0o755)

    def mpirun(self, library, ranks_a_host):
        """For the hub. The library's own messages go by TCP on eth0."""
        places = ",".join(f"{name}:{ranks_a_host}" for name in self.names)
        if library.flags == OPENMPI.flags:
            flags = ["--mca", "plm_rsh_agent", self.remote_shell, "--host", places,
                     "--mca", "plm_rsh_no_tree_spawn", 1, "--mca", "btl", "self,tcp",
                     "--mca", "pml", "ob1", "--mca", "btl_tcp_if_include", "eth0",
                     "--mca", "mpi_yield_when_idle", 1]
        else:
            flags = ["-launcher", "rsh", "-launcher-exec", self.remote_shell, "-hosts", places,
                     "-genv", "UCX_TLS", "self,tcp", "-genv", "UCX_NET_DEVICES", "eth0"]
        return [*library.launcher(), *flags, "-n", ranks_a_host * len(self)]
