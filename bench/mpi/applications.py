"""The MPI programs that are timed and stopped: each with its input, its own time and its result."""

import re
import shutil
import subprocess
from collections.abc import Callable, Sequence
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

WATER = """#include "oplsaa.ff/forcefield.itp"
#include "oplsaa.ff/spce.itp"
[ system ]
water
[ molecules ]
"""
WATER_RUN = """nsteps = {steps}
dt = 0.002
coulombtype = PME
gen-vel = yes
gen-seed = 1
nstlog = 0
nstenergy = 0
"""


@dataclass(frozen=True)
class Application:
    name: str
    command: list[object]
    seconds_pattern: str | None  # If none, it is timed from its first result to its last.
    result_pattern: str
    report: Path | None = None  # Where it writes, if not to its output.
    threads: int = 1  # Of each rank.

    def read(self, output: str, printed_at: Sequence[float] = (),
             ran_s: Callable[[float, float], float] = lambda begin, end: end - begin
             ) -> tuple[float, list[str]]:
        """Its own timing of its main loop, and the lines that hold its results. `printed_at` has
        the time of each line, and `ran_s` says for how much of a time it was not stopped."""
        if self.report:
            output = self.report.read_text()
            self.report.unlink()
        results = re.findall(self.result_pattern, output, re.MULTILINE)
        times = [at for at, line in zip(printed_at, output.split("\n"))
                 if re.search(self.seconds_pattern or self.result_pattern, line)] or [0.0]
        if results and self.seconds_pattern is None:
            return ran_s(times[0], times[-1]), results
        if results and self.seconds_pattern and (own := re.search(self.seconds_pattern, output)):
            return ran_s(times[0] - float(own[1]), times[0]), results
        raise SystemExit(f"{self.name} did not finish:\n{output[-2000:]}")


def outside(command: list[str], step_pattern: str) -> Application:
    """Any program that prints a line for each of its steps. Those lines are its result."""
    return Application(Path(command[0]).name, list(command), None, f"(?:{step_pattern}).*")


def solver(folder: Path, rows: int, iterations: int, *, switched: bool = False) -> Application:
    """If `switched`, its seconds are a ratio: see switched.c."""
    source = "switched.c" if switched else "cg.c"
    program = jobs.OPENMPI.build(ROOT / "bench" / "mpi" / source, folder)
    return Application(program.name, [program, rows, 128, iterations], r"seconds (\S+)",
                       r"result \S+")


def lammps(folder: Path, steps: int) -> Application:
    """The standard Lennard-Jones melt of 32,000 atoms, with an allreduce in every step."""
    (folder / "melt").write_text(MELT.format(steps=steps))
    return Application("LAMMPS", ["lmp", "-in", folder / "melt", "-log", "none", "-nocite"],
                       r"Loop time of (\S+)", r"^ *\d+ +0x.*")


def gromacs(folder: Path, steps: int) -> Application:
    """A box of 21,000 atoms of water, with two threads to a rank. Its sums have no fixed order, so
    its only result is that it ends."""
    (folder / "water.top").write_text(WATER)
    (folder / "water.mdp").write_text(WATER_RUN.format(steps=steps))
    for tool in ("solvate -cs spc216 -box 6 6 6 -o water.gro", "grompp -f water -c water -o water"):
        subprocess.run(["gmx", *tool.split(), "-p", "water"], cwd=folder, check=True,
                       capture_output=True)
    flags = "-ntomp 2 -npme 0 -dlb no -notunepme -noconfout -nobackup -pin off".split()
    return Application("GROMACS", ["gmx_mpi", "mdrun", "-s", folder / "water.tpr", *flags],
                       r"Time: +\S+ +(\S+)", r"^Performance:", threads=2)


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
