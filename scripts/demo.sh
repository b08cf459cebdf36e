#!/usr/bin/env bash
# Usage: demo.sh BUILD
# Profiles the ocean model with two delays injected, and explains its slowest step.
set -euo pipefail

PATH=$(realpath "$1")/bin:$PATH
store=$1/demo-data
rm -rf "$store"

show() {
  printf '\n$ %s\n' "$*"
  "$@"
}

show lastin run -n 16 --store "$store" -- \
  ocean --steps 300 --delay momentum 5 170 250 --delay continuity 12 80 40
show lastin top step --by step --limit 3 --store "$store"
slowest=$(lastin top step --by step --limit 1 --json --store "$store" |
  grep -oP '"generation": ?\K[0-9]+')
show lastin why step "$slowest" --store "$store"
printf '\nTo see the run in a browser: %s/bin/lastin serve --store %s\n' "$1" "$store"
