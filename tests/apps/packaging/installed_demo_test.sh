#!/usr/bin/env bash
# Installs a build into a temporary directory, and runs `wabp demo` from there without root privileges.
# Usage: installed_demo_test.sh install|package BUILD_DIRECTORY
set -euo pipefail

method=$1
build_directory=$2
root_directory=$(mktemp --directory)
trap 'rm -rf "$root_directory"' EXIT
cd "$root_directory"

if [[ $method == package ]]; then
  cpack --config "$build_directory/CPackConfig.cmake" -B "$root_directory/package"
  dpkg-deb --field package/wabp_*.deb Depends | grep libsodium | grep libpugixml
  dpkg-deb --extract package/wabp_*.deb .
  program_directory=/usr/bin
else
  cmake --install "$build_directory" --prefix "$root_directory/usr" >/dev/null
  program_directory=$root_directory/usr/bin
fi

for role in master substation; do
  unit_file=usr/lib/systemd/system/wabp-$role@.service
  grep --fixed-strings "ExecStart=\"$program_directory/wabp-$role\"" "$unit_file"
  grep --line-regexp User=wabp "$unit_file"
  grep --line-regexp "Wants=.*wabp-wait-clock.service" "$unit_file"
  grep --fixed-strings "\"$program_directory/wabp\" wait-clock" usr/lib/systemd/system/wabp-wait-clock.service
done

if ldd usr/bin/wabp-master usr/bin/wabp-substation | grep libpugixml; then
  exit 1
fi

as_user=()
mkdir output
if ((EUID == 0)); then
  chmod 755 .
  chown nobody output
  as_user=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
fi
"${as_user[@]}" usr/bin/wabp demo --output output
grep --count '"outcome": "on_time"' output/report.json
