#!/usr/bin/env bash
# Usage: check.sh COMMIT
# The quick part of .ci/run, for what has changed since the branch left that commit: lint of the
# changed files, the units and simulators, the chief end-to-end tests and fault schedules, and each
# changed test in all three builds.
set -euo pipefail
cd "$(dirname "$0")/.."

base=$(git merge-base HEAD "$1")
mapfile -t changed < <(
  git diff --name-only --diff-filter=d "$base"
  git ls-files --others --exclude-standard
)

names() { ctest --test-dir build --show-only "$@" | sed -nE '/\./!s/^ *Test +#[0-9]+: //p' | paste -sd'|'; }

touched=$(printf '%s\n' "${changed[@]}" | sed -nE -e 's,^tests/(e2e/)?(e2e|known)/test_(\w+)\.py$,\2_\3,p' \
  -e 's,^tests/(\w+)/[^/]+\.(cpp|h)$,\1,p' | paste -sd'|')
changed_tests=$(names -R "^($touched)(_[0-9]+)?$")
chief='e2e_(history|killed_jobs|no_skips|operating|simulated_histories|store_evidence'
chief+='|mpi_harmless|mpi_start_and_end|mpi_step_communicators|mpi_step_shapes)(_0)?'
schedules='[nodes] or [blackouts] or [outages] or [endings] or [c_api] or [mpi_agents]'

builds=(build)
if [[ $changed_tests ]]; then
  make build-asan build-tsan
  builds+=(build-asan build-tsan)
fi

status=0
if ((${#changed[@]})); then scripts/lint.sh "${changed[@]}" || status=1; fi
PYTEST_ADDOPTS="-k 'not test_real_processes or $schedules'" scripts/run-tests.sh "${builds[@]}" \
  -R "^($(names -L unit)|$chief|([at]san\.)?($changed_tests))$" || status=1
exit $status
