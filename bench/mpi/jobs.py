"""Builds and starts MPI programs as a user would, with either of Debian's MPI libraries."""

import os
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from bench.product import BUILD, ROOT

PROGRAMS = ROOT / "tests" / "mpi" / "programs"
BINDINGS = ("mpif_h", "mpi", "mpi_f08")
# conda-forge's wrappers would ask for compilers of its own.
SYSTEM_COMPILERS = {"OMPI_CC": "gcc", "MPICH_CC": "gcc"}


@dataclass(frozen=True)
class Library:
    name: str
    flags: tuple[str, ...]
    unbound: tuple[str, ...]
    prefix: Path | None = None  # Unless it is Debian's.

    def tool(self, name: str) -> str:
        return str(self.prefix / "bin" / name) if self.prefix else f"{name}.{self.name}"

    def launcher(self, *, bind: bool = False) -> list[str]:
        return [self.tool("mpirun"), *self.flags,
                *(("--bind-to", "core") if bind else self.unbound)]

    def build(self, source: Path, folder: Path, *flags: str) -> Path:
        """`source` is C or Fortran. The program's name tells its library and flags."""
        folder = folder / "-".join((self.name, source.name, *flags))
        folder.mkdir(exist_ok=True)
        compiler = self.tool("mpicc" if source.suffix == ".c" else "mpif90")
        sanitizer = os.environ.get("LASTIN_SANITIZER")
        checks = [f"-fsanitize={sanitizer}"] if sanitizer else []
        own_library = [f"-Wl,-rpath,{self.prefix}/lib"] if self.prefix else []
        subprocess.run(
            [compiler, "-O2", "-g", "-w", "-D_GNU_SOURCE", *flags, *checks, *own_library,
             "-pthread", f"-I{ROOT}/include", source, "-o", source.stem, f"-L{BUILD}/lib",
             f"-Wl,-rpath,{BUILD}/lib", "-llastin-regions"], cwd=folder, check=True,
            env={**os.environ, **(SYSTEM_COMPILERS if self.prefix else {})})
        return folder / source.stem


OPENMPI = Library("openmpi", ("--allow-run-as-root", "--oversubscribe"), ("--bind-to", "none"))
MPICH = Library("mpich", (), ())
LIBRARIES = (OPENMPI, MPICH)
# LASTIN_MPI_PREFIXES adds others, as a list of folders like PATH.
INSTALLED = LIBRARIES + tuple(
    replace(OPENMPI if (prefix / "bin" / "ompi_info").exists() else MPICH, name=prefix.name,
            prefix=prefix)
    for prefix in map(Path, filter(None, os.environ.get("LASTIN_MPI_PREFIXES", "").split(":"))))
