"""`serve` with few descriptors."""

import contextlib
import os
import resource
import socket
from urllib.parse import urlsplit

import requests
from viewing import in_a_row, record, serve


def test_the_owner_is_known_when_the_last_descriptor_goes_to_the_connection(lastin):
    record(lastin, "night", in_a_row(["op"], "step", "op"), "--simulate")
    server, url = serve(lastin)
    taken = {int(name) for name in os.listdir(f"/proc/{server.pid}/fd")}
    limit = sorted(set(range(max(taken) + 5)) - taken)[3] + 1
    resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (limit, limit))
    with contextlib.ExitStack() as idle:
        for _ in range(3):
            idle.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
        assert requests.get(url, timeout=60).status_code == 200
