#!/usr/bin/env bash
# Shows that the checker can fail: run.sh SCRATCH [PATCH...]. In a clone of the last commit under
# SCRATCH, it applies each patch, records the schedule that the patch names, and expects the check
# that it names to be violated. A patch that names a test instead expects that to fail.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(realpath -m "$1")
shift
(($#)) || set -- "$here"/*.patch
mapfile -t patches < <(realpath "$@")

[[ -d $scratch/.git ]] || git clone -q "$here/../../.." "$scratch"
cd "$scratch"
git fetch -q "$here/../../.." HEAD
git checkout -q --force --detach FETCH_HEAD
cmake --preset release >/dev/null
mkdir -p build/sabotage
targets=(lastin_cli lastin-agent lastin-mpi lastin-for-openmpi lastin-for-mpich history_witness
  history_guest history_lossy_disk faulty_disk lastin-regions channel fill_night ocean placed_ends
  sample_node burst shared_fs fill_stalled)
named() { sed -n "s/^$1: //p" "$patch"; }
# A test that fails so would have failed without the patch too.
busy_machine='trials are void|free some cores|the machine stalls too much'
missed=0
for patch in "${patches[@]}"; do
  name=$(basename "$patch" .patch)
  history=build/sabotage/$name
  rm -rf "$history"
  if ! git apply "$patch"; then
    echo "STALE $name"
    missed=1
    continue
  fi
  cmake --build build --target "${targets[@]}" >/dev/null
  git apply --reverse "$patch"
  export LASTIN_BUILD=$scratch/build
  test=$(named Test)
  if [[ $test ]]; then
    /usr/bin/python3 -B -m pytest -q -x --basetemp "$history" "$test" >"$history.txt" || true
    verdict='^E .*[Aa]ssert'
  else
    /usr/bin/python3 -B -m tests.history.scenarios "$(named Schedule)" "$history"
    /usr/bin/python3 -B -m tests.history.check "$history" >"$history.txt" || true
    verdict="^VIOLATED $(named Check):"
  fi
  if grep -Eq "^E .*($busy_machine)" "$history.txt"; then
    echo "UNDECIDED $name"
    missed=1
  elif grep -q "$verdict" "$history.txt"; then
    echo "caught $name"
  else
    echo "MISSED $name"
    missed=1
  fi
  sed -n -E 's/^(VIOLATED|FAILED)/   /p' "$history.txt"
  sed -n -E '/^E /{s/^E +(.{,150}).*/    \1/p;q}' "$history.txt"
done
exit "$missed"
