#!/usr/bin/env bash
# Usage: lint.sh [--format | FILE...]
# Format, lint and type checks of all code, which needs a configured build-lint/, as `make lint`
# gives. Or of those files alone, which needs build/.
# Every check runs, whatever became of the others. With --format, only rewrites C and C++ layout.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

everything=true
places=(.ci bench examples include journal scripts src tests web)
[[ ${1:---format} == --format ]] || everything=false places=("$@")

# sources PATTERN...: the project's own files with such names. This works outside git too.
sources() {
  local pattern
  for pattern in "$@"; do
    find "${places[@]}" -name node_modules -prune -o -type f -name "$pattern" -print 2>/dev/null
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
  local build=build-lint units=()
  # A header is read with the source of its name.
  $everything || build=build units=("${c_family[@]/%.h/.cpp}")
  /usr/bin/python3 -B scripts/tidy.py $build "${JOBS:-$(nproc)}" "${units[@]}"
}

# Tests need no annotations. Programs share file names, so mypy takes one folder at a time.
types() {
  printf '%s\n' "${python[@]}" | xargs dirname | sort -u | sed -E '/^(journal|tests)\//d' |
    xargs -I{} sh -c 'mypy --no-error-summary "$1"/*.py' mypy {}
}

page() {
  rm -rf build-lint/web
  tsc --project web --outDir build-lint/web &&
    NODE_PATH=/usr/share/nodejs eslint --format unix --no-eslintrc --config web/.eslintrc.yml build-lint/web
}

# The folders of src/ in the order of a record's way. Each may include only those before it.
layers=(base clock os record timeline arrival blame inband steps net store job agent probe query
  replay sim serve cli)

includes() {
  local folder allowed=lastin status=0
  grep -rn '#include "' include | grep -v '"lastin/' && status=1
  for folder in "${layers[@]}"; do
    allowed+="|$folder"
    grep -rnE '#include "[^"]*/' "src/$folder" | grep -Ev "#include \"($allowed)/" && status=1
  done
  local later='writer|collector|reader|'
  for folder in log writer collector; do
    grep -rnE "#include \"store/(${later%|})/" "src/store/$folder" && status=1
    later=${later#*|}
  done
  printf '%s is in no layer\n' src/*/ | grep -Ev "^src/($allowed)/" && status=1
  return $status
}

patches() {
  local patch status=0
  for patch in tests/history/sabotage/*.patch; do
    git apply --check "$patch" && continue
    echo "$patch no longer applies"
    status=1
  done
  return $status
}

mkdir -p build-lint
check includes
check patches
((${#c_family[@]})) && check clang-format --dry-run --Werror "${c_family[@]}"
((${#shell[@]})) && check shellcheck "${shell[@]}"
((${#python[@]})) && check flake8 "${python[@]}"
((${#python[@]})) && check types
[[ " ${places[*]}" == *" web"* ]] && check page
((${#c_family[@]})) && check tidy

if ((${#failed[@]})); then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
