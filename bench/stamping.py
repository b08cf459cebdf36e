"""Tells whether the kernel stamps packets, which any one socket turns on for the whole host."""

import socket
import time

SO_TIMESTAMPING = 37
SOF_TIMESTAMPING_SOFTWARE = 1 << 4


def is_on() -> bool:
    """Asks to be shown stamps without asking for them to be made, and sends itself a packet."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_SOFTWARE)
        probe.settimeout(5)
        probe.bind(("127.0.0.1", 0))
        probe.sendto(b"?", probe.getsockname())
        _, control, _, _ = probe.recvmsg(1, 256)
    return any(kind == SO_TIMESTAMPING and any(stamp) for _, kind, stamp in control)


def wait_until_off() -> None:
    """The kernel turns it off a little after the last such socket closes. Gives up after 2 s."""
    deadline = time.monotonic() + 2
    while is_on() and time.monotonic() < deadline:
        time.sleep(0.05)
