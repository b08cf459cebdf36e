"""What is installed or packaged works away from the checkout, for a user who is not root."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from conftest import BUILD, ROOT

NOBODY = 65534


def output(*command, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True,
                            timeout=600, **options)
    assert result.returncode == 0, (command, result.stdout, result.stderr)
    return result.stdout


class User:
    """Has a home outside the checkout, and lastin under `prefix`."""

    def __init__(self, top, prefix):
        top.chmod(0o755)
        self.home = top / "a home"
        self.home.mkdir()
        if os.geteuid() == 0:
            shutil.chown(self.home, NOBODY, NOBODY)
        self.prefix = prefix
        [self.library] = prefix.rglob("liblastin.so")

    def run(self, *command, **environment):
        identity = dict(user=NOBODY, group=NOBODY, extra_groups=[]) if os.geteuid() == 0 else {}
        environment.update(HOME=str(self.home), PATH=f"{self.prefix}/bin:/usr/bin:/bin")
        return output(*command, cwd=self.home, env=environment, **identity)


@pytest.fixture(scope="module", params=["install", "package"])
def user(request):
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        if request.param == "install":
            output("cmake", "--install", BUILD, "--prefix", top / "first")
            prefix = (top / "first").rename(top / "moved")
        else:
            output("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", top)
            [package] = top.glob("lastin_*.deb")
            assert "libsodium" in output("dpkg-deb", "--field", package, "Depends")
            output("dpkg-deb", "--extract", package, top / "root")
            prefix = top / "root" / "usr"
        yield User(top, prefix)


def test_it_records_a_run_and_explains_a_step(user):
    corrin = user.prefix / "share/doc/lastin/examples/corrin/corrin.py"
    workload = json.loads(user.run(corrin, "--nodes", 8, "--steps", 80, "--delayed-share", 0))
    workload["delays"] = [{"op": "advect", "node": 3, "step": 70, "us": 500_000}]
    (user.home / "corrin.json").write_text(json.dumps(workload))
    user.run("lastin", "replay", "corrin.json")
    cause = json.loads(user.run("lastin", "why", "step", 70, "--json"))["cause"]
    assert (cause["op"], cause["node"]) == ("advect", 3)


def test_an_outside_project_builds_with_find_package(user):
    user.run("cmake", "-G", "Ninja", "-S", user.prefix / "share/doc/lastin/examples/ocean",
             "-B", "ocean", f"-DCMAKE_PREFIX_PATH={user.prefix}")
    user.run("ninja", "-C", "ocean")
    user.run("lastin", "run", "-n", 4, "--", "ocean/ocean", "--steps", 30, "--tile", 16)
    assert json.loads(user.run("lastin", "why", "step", 29, "--json"))["state"] == "saved"


def test_a_project_in_plain_c_builds_with_find_package(user):
    user.run("cmake", "-G", "Ninja", "-S", user.prefix / "share/doc/lastin/examples/threads",
             "-B", "threads", f"-DCMAKE_PREFIX_PATH={user.prefix}")
    user.run("ninja", "-C", "threads")
    user.run("lastin", "run", "-n", 3, "--", "threads/threads_example", 10)
    assert json.loads(user.run("lastin", "why", "step", 9, "--json"))["state"] == "saved"


def test_a_program_builds_with_pkg_config_and_catches_a_failed_run(user):
    (user.home / "fail.cpp").write_text("""
        #include <lastin/lastin.hpp>
        int main() {
          lastin::Runtime runtime;
          try {
            runtime.spawn(runtime.op("bad"), runtime.start(), [] { throw std::range_error("no"); });
            runtime.finish();
          } catch (const lastin::RunFailed& failure) {
            return failure.node();
          }
          return 1;
        }""")
    folder = user.library.parent
    flags = user.run("pkg-config", "--cflags", "--libs", "lastin",
                     PKG_CONFIG_PATH=str(folder / "pkgconfig")).split()
    user.run("g++", "-std=c++20", "fail.cpp", "-o", "fail", *flags)
    user.run("lastin", "run", "-n", 1, "--", "./fail", LD_LIBRARY_PATH=str(folder))


def test_nothing_points_back_to_the_checkout(user):
    for binary in [*user.prefix.glob("bin/*"), *user.prefix.rglob("*.so")]:
        assert str(BUILD) not in output("readelf", "--dynamic", binary)
    for text in [*user.prefix.rglob("*.cmake"), *user.prefix.rglob("*.pc")]:
        assert f"{ROOT}/" not in text.read_text()


def test_the_library_is_light_and_exports_only_its_api(user):
    symbols = output("nm", "-DC", "--defined-only", "-j", user.library).splitlines()
    api = ("lastin_", "lastin::Runtime::", "lastin::Barrier::", "lastin::Event::")
    assert "lastin::Runtime::finish()" in symbols
    assert not [s for s in symbols if not s.startswith(api) and not s.endswith("lastin::RunFailed")]
    needed = output("readelf", "--dynamic", user.library)
    assert not [name for name in ("lmdb", "sqlite", "civetweb", "libmpi") if name in needed]


@pytest.mark.parametrize("line, expected", [
    ("wh", "why"), ("list step --fol", "--follow"), ("run -n 2 -- ocean --pro", ""),
])
def test_bash_completes_commands_and_flags(user, line, expected):
    script = user.prefix / "share/bash-completion/completions/lastin"
    words = ["lastin", *line.split()]
    assert user.run("bash", "-c", f"""
        source '{script}'; COMP_WORDS=({' '.join(words)}); COMP_CWORD={len(words) - 1}
        _lastin lastin {words[-1]}; echo "${{COMPREPLY[*]}}" """).strip() == expected
