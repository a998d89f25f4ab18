#!/usr/bin/env bash
# Usage: tools/install_packages.sh LIST_FILE...
# Installs the listed Debian packages that are missing.
set -euo pipefail

missing_packages=()
while read -r package; do
  if [[ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]]; then
    missing_packages+=("$package")
  fi
done < <(cat "${@:?expected a package list}")
((${#missing_packages[@]} > 0)) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
