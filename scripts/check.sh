#!/usr/bin/env bash
# Usage: check.sh COMMIT
# The quick part of .ci/run, for what has changed since the branch left that commit: lint and the
# archive's compiler, the units and simulators, the end-to-end tests that have caught most faults,
# and each changed test in all three builds. It takes a few minutes on eight cores.
set -euo pipefail
cd "$(dirname "$0")/.."

cores=${JOBS:-$(nproc)}
base=$(git merge-base HEAD "$1")
mapfile -t changed < <(
  git diff --name-only --diff-filter=d "$base"
  git ls-files --others --exclude-standard
)

changed_as() { printf '%s\n' "${changed[@]}" | sed -nE "$@" | sort -u | paste -sd'|'; }
names() { ctest --test-dir build --show-only "$@" | sed -nE '/\./!s/^ *Test +#[0-9]+: //p' | paste -sd'|'; }

status=0
# run STAGE PLACES PYTEST_FILTER NAMES BUILD_FOLDER...
run() {
  TEST_LOGS=build-logs/$1 PYTEST_ADDOPTS="-k '${3//$'\n'/}'" \
    scripts/run-tests.sh "${@:5}" -j "$2" -R "^($4)$"
}

release_tests() {
  local names='history|mpi_cost|mpi_harmless(_0)?|mpi_neighbours|mpi_sampling_0|reading'
  run release "$1" '(not test_real_processes or [two_hosts] or [nodes-udp] or [crowd])
    and (not test_mpi_neighbours.py or needs_only_libc)' \
    "e2e_($names|store_folder|viewer_faults)" build
}

slowed_tests() {
  run slowed "$1" '(not test_real_processes or [mpi_hosts])
    and (not test_mpi_edges.py or test_successors_number)' \
    'tsan\.e2e_(history|mpi_edges_0|mpi_stages)' build-tsan
}

touched=$(changed_as -e 's,^tests/(e2e/)?(e2e|known)/test_(\w+)\.py$,\2_\3,p' \
  -e 's,^tests/(\w+)/[^/]+\.(cpp|h)$,\1,p')
changed_tests=$(names -R "^($touched)(_[0-9]+)?$")
sources=$(changed_as -e 's,^(src|include)/(\w+)/.*,\2,p')

if ((${#changed[@]})); then scripts/lint.sh "${changed[@]}" || status=1; fi
if [[ $sources ]]; then make dist || status=1; fi

if ((cores >= 8)); then
  run units "$cores" "" "$(names -L unit -E less_evidence_from)" build || status=1
  # These mostly wait, and book far more than they use.
  slowed_tests 20 &
  release_tests 20 || status=1
  wait $! || status=1
  run timed "$cores" 'not test_mpi_waits.py or test_a_hog' \
    'tsan\.e2e_mpi_(threads|uneven_models|waits_1)' build-tsan || status=1
else
  units=$(names -L unit -R "^($sources)(_[0-9]+)?$")
  if [[ $units ]]; then run units "$cores" "" "$units" build || status=1; fi
  release_tests "$cores" || status=1
  slowed_tests "$cores" || status=1
fi

if [[ $changed_tests ]]; then
  make build-asan
  run changed "$cores" "" "([at]san\.)?($changed_tests)" build build-asan build-tsan || status=1
fi
exit $status
