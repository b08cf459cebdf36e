"""A test that does not run is a failure, in each of the three frameworks. So is one that is
expected to fail, unless it is one of docs/known-issues.md."""

import fnmatch
import re
import runpy
import shutil
import sys

import known_issues
import pytest
from conftest import ROOT
from left_out import LEFT_OUT

E2E = ROOT / "tests" / "e2e"


def status_of(lastin, *command):
    process = lastin.spawn(*command)
    process.communicate(timeout=120)
    return process.returncode


@pytest.mark.parametrize("source, passes", [
    ("def test_b(): pass", True),
    ("def test_b(): pytest.skip('no')", False),
    ("@pytest.mark.skipif(True, reason='no')\ndef test_b(): pass", False),
    ("@pytest.mark.xfail\ndef test_b(): assert False", False),
    ("@pytest.mark.parametrize('x', [])\ndef test_b(x): pass", False),
    ("pytest.importorskip('absent_module')", False),
])
def test_pytest(lastin, source, passes):
    (lastin.folder / "test_a.py").write_text("def test_a(): pass")
    (lastin.folder / "test_b.py").write_text(f"import pytest\n{source}")
    status = status_of(lastin, "env", f"PYTHONPATH={E2E}:{ROOT}", sys.executable, "-B", "-m",
                       "pytest", "-p", "conftest")
    assert (status == 0) == passes


@pytest.mark.parametrize("folder, mark, body, passes", [
    ("known", "known_issue('a')", "with promised(): assert False", True),
    ("known", "known_issue('a')", "with promised(): assert True", False),
    ("known", "known_issue('a')", "assert False", False),
    ("known", "known_issue('a')", "with promised(): {}['a']", False),
    ("known", "known_issue('a')", "pytest.skip('no')", False),
    ("known", "known_issue('a')", "pytest.xfail('no')", False),
    ("known", "known_issue('a')", "with promised(): assert next(tries) != 10", True),
    ("known", "known_issue('a')", "with promised(): assert next(tries) != 11", False),
    ("known", "known_issue('a')", "assert next(tries) != 2", False),
    ("known", "pytest.mark.xfail", "with promised(): assert False", False),
    (".", "known_issue('a')", "with promised(): assert False", False),
])
def test_only_the_promise_of_a_known_issue_may_fail(lastin, folder, mark, body, passes):
    tests = lastin.folder / "tests" / "e2e"
    (tests / "known").mkdir(parents=True)
    for name in "conftest.py", "known_issues.py", "left_out.py":
        shutil.copy(E2E / name, tests)
    (tests / folder / "test_a.py").write_text(
        "import pytest\nfrom known_issues import *\ntries = iter(range(1, 99))\n"
        f"@{mark}\ndef test_a(lastin):\n  {body}")
    assert (status_of(lastin, sys.executable, "-B", "-m", "pytest", tests) == 0) == passes


def test_each_known_issue_has_a_line_and_a_test(monkeypatch):
    monkeypatch.syspath_prepend(known_issues.FOLDER)
    for file in known_issues.FOLDER.glob("test_*.py"):
        runpy.run_path(file)
    assert known_issues.marked == known_issues.listed()


@pytest.mark.parametrize("output, properties, passes", [
    ("[  PASSED  ] 1 test.", "COST 1", True),
    ("[  SKIPPED ] 1 test.", "COST 1", False),
    ("  YOU HAVE 1 DISABLED TEST", "COST 1", False),
    ("no", "SKIP_RETURN_CODE 0", False),
    ("no", "DISABLED ON", False),
])
def test_googletest_and_ctest(lastin, output, properties, passes):
    (lastin.folder / "CMakeCache.txt").touch()
    (lastin.folder / "CTestTestfile.cmake").write_text(
        f'add_test(a true)\nadd_test(b echo "{output}")\n'
        f"set_tests_properties(b PROPERTIES {properties})")
    assert (status_of(lastin, ROOT / "scripts" / "run-tests.sh", ".") == 0) == passes


def test_the_list_names_only_tests_that_exist():
    tests = [f"{file.name}::{name}" for file in E2E.rglob("test_*.py")
             for name in re.findall(r"^def (test_\w+)", file.read_text(), re.MULTILINE)]
    patterns = [pattern for group in LEFT_OUT.values() for pattern in group if "::" in pattern]
    assert [pattern for pattern in patterns if not fnmatch.filter(tests, pattern)] == []
