# shellcheck shell=bash
# Shared by sanitize.sh and fuzz.sh.

job_count=$(tools/get_job_count.sh)
export UBSAN_OPTIONS=print_stacktrace=1

# Usage: build_with_sanitizers BUILD_DIRECTORY SANITIZERS TARGET...
build_with_sanitizers() {
  cmake -S . -B "$1" -G Ninja -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
    -DCMAKE_CXX_FLAGS_RELEASE='-O1 -g1 -D_GLIBCXX_ASSERTIONS' -DWABP_SANITIZERS="$2" >/dev/null
  cmake --build "$1" --parallel "$job_count" --target "${@:3}"
}

# Address space layout randomization makes libFuzzer's mutations irreproducible, and crashes clang 14's sanitizers at
# start-up if vm.mmap_rnd_bits exceeds 28.
run_without_aslr() { setarch --addr-no-randomize "$@"; }
