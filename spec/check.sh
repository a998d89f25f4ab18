#!/usr/bin/env bash
# Usage: spec/check.sh MODEL.pml [-DMACRO...]
# Searches the model's whole state space with Spin. Exits with 0 only if the search was complete and found no error.
set -euo pipefail

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$1" "$work_directory/model.pml"
cd "$work_directory"
spin "${@:2}" -a model.pml
"${CC:-cc}" -O1 -w -DSAFETY -DNOFAIR -DMEMLIM=8192 -o pan pan.c
./pan -n -m2000000 -w22 | tee result.txt
grep -q 'errors: 0' result.txt && ! grep -qE 'too small|not completed' result.txt
