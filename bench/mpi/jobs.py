"""Builds and starts MPI programs as a user would, with either of Debian's MPI libraries."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

from bench.product import BUILD, ROOT

PROGRAMS = ROOT / "tests" / "mpi" / "programs"
BINDINGS = ("mpif_h", "mpi", "mpi_f08")


@dataclass(frozen=True)
class Library:
    name: str
    flags: tuple[str, ...]
    unbound: tuple[str, ...]

    def launcher(self, *, bind: bool = False) -> list[str]:
        root = ["--allow-run-as-root"] if self.name == "openmpi" and os.geteuid() == 0 else []
        return [f"mpirun.{self.name}", *root, *self.flags,
                *(("--bind-to", "core") if bind else self.unbound)]

    def build(self, source: Path, folder: Path, *flags: str) -> Path:
        """`source` is C or Fortran. The program's name tells its library and flags."""
        folder = folder / "-".join((self.name, source.name, *flags))
        folder.mkdir(exist_ok=True)
        compiler = f"mpicc.{self.name}" if source.suffix == ".c" else f"mpif90.{self.name}"
        sanitizer = os.environ.get("LASTIN_SANITIZER")
        checks = [f"-fsanitize={sanitizer}"] if sanitizer else []
        subprocess.run(
            [compiler, "-O2", "-g", "-w", *flags, *checks,
             "-pthread", f"-I{ROOT}/include", source, "-o", source.stem, f"-L{BUILD}/lib",
             f"-Wl,-rpath,{BUILD}/lib", "-llastin-regions"], cwd=folder, check=True)
        return folder / source.stem


OPENMPI = Library("openmpi", ("--oversubscribe",), ("--bind-to", "none"))
MPICH = Library("mpich", (), ())
LIBRARIES = (OPENMPI, MPICH)
