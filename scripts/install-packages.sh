#!/usr/bin/env bash
# Usage: install-packages.sh SECTION...
# Installs those packages of packages.txt's named sections that this machine lacks.
set -euo pipefail

list=$(dirname "$0")/packages.txt
if ! command -v apt-get >/dev/null; then
  echo "This is no Debian system: assuming that it has the equivalents of $list." >&2
  exit 0
fi

missing=()
for section in "$@"; do
  while read -r package; do
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed* ]] || missing+=("$package")
  done < <(awk -v wanted="[$section]" '/^\[/ { on = $1 == wanted } on && /^[a-z0-9]/ { print $1 }' "$list")
done
((${#missing[@]})) || exit 0

as_root=()
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "Packages are missing and there is no sudo. As root, run: apt-get install ${missing[*]}" >&2
    exit 1
  fi
  as_root=(sudo)
fi

echo "Installing ${missing[*]}"
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt[@]}" update
"${apt[@]}" install --yes --no-install-recommends "${missing[@]}"
