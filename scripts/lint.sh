#!/usr/bin/env bash
# Format, lint and type checks of all code. Needs a finished build/, for its generated headers.
# Every check runs, whatever became of the others. With --format, only rewrites C and C++ layout.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

# sources PATTERN...: the project's own files with such names. This works outside git too.
sources() {
  local pattern
  for pattern in "$@"; do
    find .ci bench examples include journal scripts src tests web \
      -name node_modules -prune -o -type f -name "$pattern" -print 2>/dev/null
  done
}

mapfile -t c_family < <(sources '*.c' '*.cpp' '*.h' '*.hpp')
mapfile -t shell < <(sources '*.sh' '*.bash' run)
mapfile -t python < <(sources '*.py')
[[ ${1:-} == --format ]] && exec clang-format -i "${c_family[@]}"

failed=()
check() {
  echo "== $1"
  "$@" || failed+=("$1")
}

tidy() {
  local log=build/clang-tidy.log
  run-clang-tidy -p build -quiet -j "${JOBS:-$(nproc)}" \
    "^$PWD/(bench|examples|src|tests)/.*\.(c|cpp)$" >"$log" 2>&1 && return
  sed 's/\x1b\[[0-9;]*m//g' "$log" | grep -E 'error: |warning: ' | sort -u
  return 1
}

# Tests need no annotations. Programs share file names, so mypy takes one folder at a time.
types() {
  printf '%s\n' "${python[@]}" | xargs dirname | sort -u | grep -Ev '^(journal|tests)/' |
    xargs -I{} sh -c 'mypy --no-error-summary "$1"/*.py' mypy {}
}

page() {
  rm -rf build/web-lint
  tsc --project web --outDir build/web-lint &&
    NODE_PATH=/usr/share/nodejs eslint --format unix --no-eslintrc --config web/.eslintrc.yml build/web-lint
}

check clang-format --dry-run --Werror "${c_family[@]}"
check shellcheck "${shell[@]}"
check flake8 "${python[@]}"
check types
check page
check tidy

if ((${#failed[@]})); then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
