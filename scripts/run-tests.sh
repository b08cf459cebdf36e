#!/usr/bin/env bash
# Usage: run-tests.sh BUILD_FOLDER... [CTEST_OPTION...]
# Runs those builds' tests in one queue of ctest's, and also fails on what ctest lets pass: a skipped
# or disabled test, and a sanitizer's report from a process that outlived its test. Ends with the
# tests that were left out. $TEST_LOGS, or build-logs/, gets each test's output, and times.txt.
set -uo pipefail

builds=()
while [[ ${1:--} != -* ]]; do
  builds+=("$(realpath "$1")")
  shift
done
logs=$PWD/${TEST_LOGS:-build-logs}
output=$logs/Testing/Temporary/LastTest.log
mkdir -p "$logs"
rm -rf "$logs/Testing" "$logs/results.xml"
printf 'subdirs([[%s]])\n' "${builds[@]}" >"$logs/CTestTestfile.cmake"

ctest --test-dir "$logs" --output-on-failure --no-tests=error --output-junit "$logs/results.xml" "$@"
status=$?

{
  printf '%-40s %6s %6s %9s %10s %12s\n' test wall_s cpu_s began busy_cores stolen_cores
  sed -n 's/^Took: //p' "$output" | sort
} >"$logs/times.txt"

{
  grep -hE 'status="(notrun|disabled)"' "$logs/results.xml"
  grep -ahE '^\[  SKIPPED \]|YOU HAVE [0-9]+ DISABLED' "$output"
} | sed 's/^/FAILED by not running: /' | grep "" >&2
((PIPESTATUS[2] == 0)) && status=1

for build in "${builds[@]}"; do
  for report in "$build"/sanitizer-report.*; do
    # Older ones are not removed, since another queue may be running these builds' tests.
    [[ -s $report && $report -nt $logs/CTestTestfile.cmake ]] || continue
    echo "FAILED by a sanitizer's report: $report"
    cat "$report"
    status=1
  done
done

for build in "${builds[@]}"; do
  LASTIN_SANITIZER=$(sed -n 's/^LASTIN_SANITIZER:STRING=//p' "$build/CMakeCache.txt") \
    /usr/bin/python3 -B "$(dirname "$0")/../tests/e2e/left_out.py"
done | sort -u
exit $status
