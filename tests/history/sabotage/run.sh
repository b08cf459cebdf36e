#!/usr/bin/env bash
# Shows that the checker can fail: run.sh SCRATCH [PATCH...]. In a clone of the last commit under
# SCRATCH, it applies each patch, records the schedule that the patch names, and expects the check
# that it names to be violated.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(realpath -m "$1")
shift
(($#)) || set -- "$here"/*.patch
mapfile -t patches < <(realpath "$@")

[[ -d $scratch ]] || git clone -q "$here/../../.." "$scratch"
cd "$scratch"
cmake --preset release >/dev/null
missed=0
for patch in "${patches[@]}"; do
  name=$(basename "$patch" .patch)
  history=build/sabotage/$name
  rm -rf "$history"
  git apply "$patch"
  cmake --build build -j8 --target lastin_cli history_witness history_lossy_disk >/dev/null
  git apply --reverse "$patch"
  export LASTIN_BUILD=$scratch/build
  /usr/bin/python3 -B -m tests.history.scenarios "$(sed -n 's/^Schedule: //p' "$patch")" "$history"
  /usr/bin/python3 -B -m tests.history.check "$history" >"$history.txt" || true
  if grep -q "^VIOLATED $(sed -n 's/^Check: //p' "$patch"):" "$history.txt"; then
    echo "caught $name"
  else
    echo "MISSED $name"
    missed=1
  fi
  sed -n 's/^VIOLATED/   /p' "$history.txt"
done
exit "$missed"
