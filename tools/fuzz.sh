#!/usr/bin/env bash
# Usage: tools/fuzz.sh [SECONDS [NAME...]]
# Runs tests/fuzz/NAME_fuzzer.cpp (default: all) under ASan and UBSan, with the seed inputs in tests/fuzz/corpus/NAME.
set -euo pipefail
cd "$(dirname "$0")/.."

export duration_s=${1:-20}
job_count=${JOBS:-$(nproc)}
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(basename --suffix _fuzzer.cpp tests/fuzz/*_fuzzer.cpp)

cmake -S . -B build-fuzz -G Ninja -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS_RELEASE='-O1 -g1' -DWABP_SANITIZERS=fuzzer-no-link,address,undefined
cmake --build build-fuzz --parallel "$job_count" --target "${names[@]/%/_fuzzer}"

run_fuzzer() {
  local output_directory=build-fuzz/runs/$1
  mkdir -p "$output_directory/corpus"
  [[ ! -d tests/fuzz/corpus/$1 ]] || cp -r "tests/fuzz/corpus/$1/." "$output_directory/corpus"
  if ! "build-fuzz/bin/$1_fuzzer" -max_total_time="$duration_s" -timeout=60 -artifact_prefix="$output_directory/" \
    "$output_directory/corpus" >"$output_directory/log" 2>&1; then
    tail -n 60 "$output_directory/log"
    return 1
  fi
  echo "$1: $(tail -n 1 "$output_directory/log")"
}
export -f run_fuzzer
printf '%s\n' "${names[@]}" | xargs -P "$job_count" -I NAME bash -c 'run_fuzzer NAME'
