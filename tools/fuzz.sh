#!/usr/bin/env bash
# Usage: tools/fuzz.sh [SECONDS|--reproducible [NAME...]]
# Runs tests/fuzz/NAME_fuzzer.cpp (default: all) under ASan and UBSan, with the seed inputs in tests/fuzz/corpus/NAME.
# A timed run (default: 60 s) extends the corpus of the previous run. --reproducible fixes the seed and the run count.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=tools/sanitizer_functions.sh
source tools/sanitizer_functions.sh

export limit=${1:-60}
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(basename --suffix _fuzzer.cpp tests/fuzz/*_fuzzer.cpp)
if [[ ! $limit =~ ^([1-9][0-9]*|--reproducible)$ ]]; then
  echo "$0: expected a duration in seconds or --reproducible, got '$limit'" >&2
  exit 2
fi

get_run_count() {
  case $1 in
    node) echo 5000 ;;
    grid_tables | http_request | log_replication | scl) echo 10000 ;;
    *) echo 100000 ;;
  esac
}

run_fuzzer() {
  local output_directory=build-fuzz/runs/$1
  local options=(-max_total_time="$limit")
  if [[ $limit == --reproducible ]]; then
    rm -rf "$output_directory"
    options=(-seed=1 -runs="$(get_run_count "$1")" -reload=0)
  fi
  mkdir -p "$output_directory/corpus"
  [[ ! -d tests/fuzz/corpus/$1 ]] || cp -rL "tests/fuzz/corpus/$1/." "$output_directory/corpus"
  if ! "build-fuzz/bin/$1_fuzzer" "${options[@]}" -len_control=0 -timeout=120 -artifact_prefix="$output_directory/" \
    "$output_directory/corpus" >"$output_directory/log" 2>&1; then
    tail -n 80 "$output_directory/log"
    echo "$1: failed; see $output_directory/log"
    return 1
  fi
  echo "$1: $(grep -a 'DONE .*cov:' "$output_directory/log")"
}

build_with_sanitizers build-fuzz fuzzer-no-link,address,undefined "${names[@]/%/_fuzzer}"
export -f get_run_count run_fuzzer
printf '%s\n' "${names[@]}" | run_without_aslr xargs -P "$job_count" -I NAME bash -c 'run_fuzzer NAME'
