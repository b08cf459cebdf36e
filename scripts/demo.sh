#!/usr/bin/env bash
# Usage: demo.sh BUILD
# Profiles an unmodified MPI model, and then one on lastin's own runtime with two delays injected.
# Explains the slowest step of each.
set -euo pipefail

PATH=$(realpath "$1")/bin:$PATH
store=$1/demo-data
rm -rf "$store"

show() {
  printf '\n$ %s\n' "$*"
  "$@"
}

explain_slowest_step() {
  local slowest
  show lastin top step --by step --limit 3 --run "$1" --store "$store"
  slowest=$(lastin top step --by step --limit 1 --json --run "$1" --store "$store" |
    grep -oP '"generation": ?\K[0-9]+')
  show lastin why step "$slowest" --run "$1" --store "$store"
}

mpirun=(mpirun.openmpi --oversubscribe --bind-to none)
((EUID != 0)) || mpirun+=(--allow-run-as-root)
show lastin mpi --run channel --store "$store" -- "${mpirun[@]}" -n 4 channel
explain_slowest_step channel

show lastin run -n 16 --run ocean --store "$store" -- \
  ocean --steps 300 --delay momentum 5 170 250 --delay continuity 12 80 40
explain_slowest_step ocean
printf '\nTo see both runs in a browser: %s/bin/lastin serve --store %s\n' "$1" "$store"
