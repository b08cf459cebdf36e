#!/usr/bin/env bash
# Usage: check.sh COMMIT
# The quick part of .ci/run, for what has changed since the branch left that commit: lint and the
# archive's compiler, the units and simulators, the end-to-end tests that have caught most faults,
# and each changed test in all three builds. It takes about three minutes on eight cores.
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
# run PYTEST_FILTER NAMES BUILD_FOLDER...
run() {
  PYTEST_ADDOPTS="-k '$1'" scripts/run-tests.sh "${@:3}" -j "$cores" -R "^($2)$" || status=1
}

touched=$(changed_as -e 's,^tests/(e2e/)?(e2e|known)/test_(\w+)\.py$,\2_\3,p' \
  -e 's,^tests/(\w+)/[^/]+\.(cpp|h)$,\1,p')
changed_tests=$(names -R "^($touched)(_[0-9]+)?$")
sources=$(changed_as -e 's,^(src|include)/(\w+)/.*,\2,p')

if ((${#changed[@]})); then scripts/lint.sh "${changed[@]}" || status=1; fi
if [[ $sources ]]; then make dist || status=1; fi

# On fewer than eight cores, only the changed components' units run, and nothing that judges time.
units=$(names -L unit -E less_evidence_from)
((cores >= 8)) || units="($sources)(_[0-9]+)?"
chief='e2e_(history|mpi_cost|mpi_harmless(_0)?|mpi_neighbours|mpi_sampling_0|reading|store_folder'
chief+='|viewer_faults)'
run '(not test_real_processes or [two_hosts] or [nodes-udp] or [crowd])
     and (not test_mpi_neighbours.py or needs_only_libc)' "$units|$chief" build

slowed='e2e_(history|mpi_edges_0|mpi_stages)'
((cores < 8)) || slowed+='|e2e_mpi_(threads|uneven_models|waits_1)'
run '(not test_real_processes or [mpi_hosts])
     and (not test_mpi_edges.py or test_successors_number)
     and (not test_mpi_waits.py or test_a_hog)' "tsan\.($slowed)" build-tsan

if [[ $changed_tests ]]; then
  make build-asan
  run "" "([at]san\.)?($changed_tests)" build build-asan build-tsan
fi
exit $status
