"""The MPI programs that are timed and stopped: each with its input, its own time and its result."""

import re
import shutil
from dataclasses import dataclass
from pathlib import Path

from bench.mpi import jobs
from bench.product import ROOT

MELT = """units lj
atom_style atomic
lattice fcc 0.8442
region box block 0 20 0 20 0 20
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create 1.44 87287 loop geom
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0 2.5
neighbor 0.3 bin
neigh_modify delay 0 every 1 check yes
fix 1 all nve
thermo 100
thermo_modify format float %a
run {steps}
"""


@dataclass(frozen=True)
class Application:
    name: str
    command: list[object]
    seconds_pattern: str
    result_pattern: str
    report: Path | None = None  # Where it writes, if not to its output.

    def read(self, output: str) -> tuple[float, list[str]]:
        """Its own timing of its main loop, and the lines that hold its results."""
        if self.report:
            output = self.report.read_text()
            self.report.unlink()
        seconds = re.search(self.seconds_pattern, output)
        results = re.findall(self.result_pattern, output, re.MULTILINE)
        if not seconds or not results:
            raise SystemExit(f"{self.name} did not finish:\n{output[-2000:]}")
        return float(seconds[1]), results


def solver(folder: Path, rows: int, iterations: int) -> Application:
    program = jobs.OPENMPI.build(ROOT / "bench" / "mpi" / "cg.c", folder)
    return Application("cg", [program, rows, 128, iterations], r"seconds (\S+)", r"result \S+")


def lammps(folder: Path, steps: int) -> Application:
    """The standard Lennard-Jones melt of 32,000 atoms, with an allreduce in every step."""
    (folder / "melt").write_text(MELT.format(steps=steps))
    return Application("LAMMPS", ["lmp", "-in", "melt", "-log", "none", "-nocite"],
                       r"Loop time of (\S+)", r"^ *\d+ +0x.*")


def hpcc(folder: Path, ranks: int, order: int) -> Application:
    """Its results are its verdict and residuals. RandomAccess's count of tolerated errors is left
    out: it differs between plain runs too."""
    shutil.copy("/usr/share/doc/hpcc/examples/_hpccinf.txt", folder / "hpccinf.txt")
    lines = (folder / "hpccinf.txt").read_text().splitlines()
    lines[5], lines[10], lines[11] = f"{order} Ns", "2 Ps", f"{ranks // 2} Qs"
    (folder / "hpccinf.txt").write_text("\n".join(lines) + "\n")
    return Application(
        "HPCC", ["hpcc"], r"HPL_time=(\S+)",
        r"^(?:Success|HPL_[RABX]norm.|PTRANS_residual|MPIFFT_maxErr)=.*",
        folder / "hpccoutf.txt")
