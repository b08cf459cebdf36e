#!/usr/bin/env bash
# Usage: run-tests.sh BUILD_FOLDER CTEST_ARGUMENT...
# Runs ctest, and also fails on what ctest lets pass: a skipped or disabled test, and a sanitizer's
# report from a helper process such as a collector. Ends with the tests that were left out.
set -uo pipefail

build=$1
shift
rm -f "$build"/sanitizer-report.* "$build"/results.xml
ctest "$@" --output-junit "$(realpath "$build")/results.xml"
status=$?

grep -sh "" "$build"/sanitizer-report.* && status=1
{
  grep -hE 'status="(notrun|disabled)"' "$build/results.xml"
  grep -ahE '^\[  SKIPPED \]|YOU HAVE [0-9]+ DISABLED' "$build/Testing/Temporary/LastTest.log"
} | sed 's/^/FAILED by not running: /' | grep "" >&2
((PIPESTATUS[2] == 0)) && status=1

LASTIN_SANITIZER=$(sed -n 's/^LASTIN_SANITIZER:STRING=//p' "$build/CMakeCache.txt") \
  /usr/bin/python3 -B "$(dirname "$0")/../tests/e2e/left_out.py"
exit $status
