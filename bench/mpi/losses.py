"""Reads the time that ranks lost by their own clocks, as tests/mpi/programs/losses.h writes it."""

import bisect
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Loss:
    """It lies somewhere within its lap."""

    from_ns: int
    to_ns: int
    lost_ns: int
    on_purpose: bool
    stolen_ns: int  # The part that a hypervisor surely took.

    def overlap_ns(self, from_ns: int, to_ns: int) -> int:
        return max(0, min(self.to_ns, to_ns) - max(self.from_ns, from_ns))

    def outside_ns(self, from_ns: int, to_ns: int) -> int:
        return self.to_ns - self.from_ns - self.overlap_ns(from_ns, to_ns)


class Losses:
    """One rank's. Its clock is `ahead_ns` ahead of the machine's."""

    def __init__(self, prefix: Path, rank: int, ahead_ns: int = 0) -> None:
        lines = Path(f"{prefix}.{rank}.lost").read_text().splitlines()
        rows = (map(int, line.split()) for line in lines)
        laps = [Loss(from_ns - ahead_ns, to_ns - ahead_ns, lost_ns, bool(on_purpose), stolen_ns)
                for from_ns, to_ns, lost_ns, on_purpose, stolen_ns in rows if lost_ns > 0]
        self.delays = [lap for lap in laps if lap.on_purpose]
        self._stalls = sorted((lap for lap in laps if not lap.on_purpose),
                              key=lambda lap: lap.to_ns)
        self._longest_ns = max((lap.to_ns - lap.from_ns for lap in self._stalls), default=0)

    def _near(self, from_ns: int, to_ns: int) -> list[Loss]:
        first, end = (bisect.bisect(self._stalls, ns, key=lambda lap: lap.to_ns)
                      for ns in (from_ns, to_ns + self._longest_ns))
        return self._stalls[first:end]

    def most_ns(self, from_ns: int, to_ns: int) -> int:
        """The most that it can have lost between two times, other than on purpose."""
        return sum(min(lap.lost_ns, lap.overlap_ns(from_ns, to_ns))
                   for lap in self._near(from_ns, to_ns))

    def stolen_ns(self, from_ns: int, to_ns: int) -> int:
        """What a hypervisor surely took from it between them."""
        return sum(max(0, lap.stolen_ns - lap.outside_ns(from_ns, to_ns))
                   for lap in self._near(from_ns, to_ns))

    def surely_ns(self, from_ns: int, to_ns: int) -> int:
        """The longest single stall that must lie between them."""
        return max([0, *(lap.lost_ns - lap.outside_ns(from_ns, to_ns)
                         for lap in self._near(from_ns, to_ns))])
