#!/usr/bin/env bash
# Runs the nodes of examples/small-grid as systemd services, and checks their user, priority, restart and reload.
# It changes the machine: run it as root on a disposable one, after installing wabp.
# shellcheck disable=SC2317 # expect_condition calls the predicates.
set -euo pipefail

plan_directory=$(mktemp --directory)
master_unit=wabp-master@area0-primary
substation_unit=wabp-substation@Aldwick
substation_config=/var/lib/wabp/Aldwick/config.toml
failure_count=0

# Usage: expect_condition DESCRIPTION COMMAND... Retries for 30 s.
expect_condition() {
  local deadline=$((SECONDS + 30))
  until "${@:2}" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then
      echo "FAILED: $1"
      failure_count=$((failure_count + 1))
      return
    fi
    sleep 0.2
  done
  echo "passed: $1"
}

get_property() { systemctl show --value --property "$2" "$1"; }
has_property() { [[ $(get_property "$1" "$2") == "$3" ]]; }
has_process_field() { [[ $(ps -o "$2=" -p "$(get_property "$1" MainPID)" | xargs) == "$3" ]]; }
has_capabilities() { grep -E "^CapEff:\s0*$2$" "/proc/$(get_property "$1" MainPID)/status"; }
reaches_all_substations() { [[ $(wabp status /var/lib/wabp --json) == *'"unreachable_substations": []'*'"errors": []'* ]]; }

# Prints a COMTRADE record with balanced voltages in channels 1 to 3, and no current in channel 4.
print_record() {
  printf -- '--- file type: CFG ---\nsteady,1,2013\n4,4A,0D\n'
  printf '%s,u,,,kV,0.01,0,0,-32767,32767,1,1,P\n' 1 2 3
  printf '4,i,,,A,1,0,0,-32767,32767,1,1,P\n50\n1\n1000,100\n'
  printf '01/01/2026,00:00:0%s.000000\n' 0 0
  printf 'ASCII\n1\n0,0\n0,0\n--- file type: DAT ASCII ---\n'
  awk 'function sample(phase) { return int(18000 * cos(6.283185 * (n / 20 - phase / 3))) }
       BEGIN { for (n = 0; n < 100; n++) print n + 1 "," n * 1000 "," sample(0) "," sample(1) "," sample(2) ",0" }'
}

# A replay that starts in the far future repeats the record's first phasors.
configure_equipment() {
  local config=$1/config.toml inputs
  print_record >"$1/steady.cff"
  inputs=$(awk '/^\[/ { table = $0 }
                sub(/^name = /, "") { if (table ~ /buses/) print "{ bus = " $0 ", channels = [1, 2, 3] },"
                                      if (table ~ /terminals/) print "{ terminal = " $0 ", channels = [4, 4, 4] }," }' "$config")
  sed --in-place '/^\[equipment.simulated\]/,$d' "$config"
  cat >>"$config" <<END
[equipment.comtrade]
file = "steady.cff"
start_unix_s = 4000000000
inputs = [$inputs]
[equipment.goose_trips]
interface = "lo"
gocb_ref = "Trips"
dat_set = "Trips"
END
}

start_units() {
  wabp plan "$(dirname "$0")/../../../examples/small-grid" --output "$plan_directory" >/dev/null 2>&1
  mkdir /var/lib/wabp
  for node in "$plan_directory"/nodes/*; do
    local name role=master
    name=$(basename "$node" | tr --delete --complement 'A-Za-z0-9-')
    if [[ $name != area* ]]; then
      role=substation
      configure_equipment "$node"
    fi
    # An emulated processor cannot sustain the default rate of bids.
    sed --in-place -E 's/(bid_interval_ms = )[0-9.]+/\15/; s/((failure_timeout|grant_margin)_ms = )[0-9.]+/\160/g' \
      "$node/config.toml"
    cp -r "$node" "/var/lib/wabp/$name"
    if [[ /var/lib/wabp/$name/config.toml == "$substation_config" ]]; then
      printf '[admin]\nlisten_address = "127.0.0.1:9101"\n' >>"$substation_config"
    fi
    chown -R wabp: "/var/lib/wabp/$name"
    systemctl start "wabp-$role@$name"
  done
}

check_process() {
  expect_condition "$1 runs as wabp" has_process_field "$1" user wabp
  expect_condition "$1 has the capabilities 0x$2" has_capabilities "$1" "$2"
  expect_condition "$1 has real-time priority 50" has_process_field "$1" rtprio 50
}

check_reload() {
  local old_pid status=0
  old_pid=$(get_property $substation_unit MainPID)
  systemctl reload $substation_unit || status=$?
  expect_condition "reload returns after the takeover" \
    test $status = 0 -a "$(get_property $substation_unit MainPID)" != "$old_pid"
  expect_condition "the old process ends" test ! -e "/proc/$old_pid"
  expect_condition "the new process serves HTTP" bash -c ': </dev/tcp/127.0.0.1/9101'
  expect_condition "reload causes no restart" has_property $substation_unit NRestarts 0
  check_process $substation_unit 2000
}

check_invalid_configuration() {
  local old_pid status=0
  old_pid=$(get_property $substation_unit MainPID)
  echo 'unknown_key = 1' >>"$substation_config"
  systemctl reload $substation_unit 2>/dev/null || status=$?
  expect_condition "reload of an invalid configuration fails" test $status != 0
  sleep 1
  expect_condition "the old process keeps running" has_property $substation_unit MainPID "$old_pid"
  systemctl restart $substation_unit
  expect_condition "an invalid configuration stops the restarts" has_property $substation_unit ActiveState failed
}

start_units
trap 'systemctl stop "wabp-*"; systemctl reset-failed; rm -r /var/lib/wabp "$plan_directory"' EXIT
expect_condition "the masters hear every substation" reaches_all_substations
check_process $master_unit 0
check_process $substation_unit 2000
check_reload
check_reload
for unit in $master_unit $substation_unit; do
  kill -KILL "$(get_property "$unit" MainPID)"
  expect_condition "$unit restarts after a crash" has_property "$unit" NRestarts 1
done
expect_condition "the masters hear every substation again" reaches_all_substations
check_invalid_configuration
exit $((failure_count > 0))
