"""Usage: tidy.py BUILD_FOLDER JOBS [SOURCE...]

Runs clang-tidy on that build's units, or on those of the given sources. A unit that was found
clean is not read again until its flags, a file that it includes, the checks or clang-tidy change.
That is noted in the user's cache folder, and holds for any clone.
"""

import contextlib
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CLEAN = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "lastin-lint"

Compilation = dict[str, str]  # An entry of compile_commands.json.


def digest(text: bytes) -> bytes:
    return hashlib.sha256(text.replace(bytes(ROOT), b"")).hexdigest().encode()


@functools.cache
def digest_of_file(path: Path) -> bytes:
    return digest(bytes(path) + path.read_bytes())


def included(compilation: Compilation) -> list[Path]:
    """Their whole text counts, since checks read comments and macros too."""
    words = shlex.split(compilation["command"])
    words[words.index("-o") + 1] = "-"
    rule = subprocess.run([*words, "-M"], cwd=compilation["directory"], check=True,
                          capture_output=True, text=True).stdout
    return [Path(compilation["directory"], name)
            for name in shlex.split(rule.replace("\\\n", ""))[1:]]


def key_of(compilations: list[Compilation], version: bytes) -> str:
    parts = [version, digest_of_file(ROOT / ".clang-tidy")]
    for compilation in compilations:
        parts += [compilation["command"].encode(), *map(digest_of_file, included(compilation))]
    return digest(b"\0".join(parts)).decode()


def complaints(build: str, version: bytes, unit: str, compilations: list[Compilation]) -> list[str]:
    try:
        note = CLEAN / key_of(compilations, version)
    except subprocess.CalledProcessError as failure:
        return [f"{unit} cannot be read: {failure.stderr}"]
    if os.path.exists(note):
        return []
    done = subprocess.run(["clang-tidy", "--quiet", "-p", build, unit], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if done.returncode != 0:
        return re.findall(r".*(?:error|warning): .*", done.stdout) or [f"{unit}: {done}"]
    with contextlib.suppress(OSError):
        CLEAN.mkdir(parents=True, exist_ok=True)
        note.touch()
    return []


def main(build: str, jobs: str, *sources: str) -> bool:
    wanted = {Path(source).resolve() for source in sources}
    units = defaultdict(list)
    for compilation in json.loads(Path(build, "compile_commands.json").read_text()):
        if not wanted or Path(compilation["file"]).resolve() in wanted:
            units[compilation["file"]].append(compilation)
    version = subprocess.check_output(["clang-tidy", "--version"]).splitlines()[0]
    # A unity file that names many sources would otherwise end last.
    order = sorted(units, key=lambda unit: Path(unit).read_text().count("#include"), reverse=True)
    with ThreadPoolExecutor(int(jobs)) as pool:
        found = pool.map(lambda unit: complaints(build, version, unit, units[unit]), order)
        lines = sorted({line for of_unit in found for line in of_unit})
    for line in lines:
        print(line)
    return not lines


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
