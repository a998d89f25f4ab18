#!/usr/bin/env bash
# Runs the formatters, linters, type checker and link check. Arguments limit the check to those paths.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t files < <(git ls-files --cached --others --exclude-standard -- "$@")
select_files() { printf '%s\n' "${files[@]}" | { grep -E "$1" || true; }; }

# Prints, for each selected source, the unity source that includes it, or the source itself if there is none.
list_translation_units() {
  select_files '\.cpp$' | while read -r source; do
    grep -rlF --include='unity_*.cxx' "/$source\"" build-lint || echo "$source"
  done | sort -u
}

status=0
select_files '\.(cpp|hpp)$' | xargs -r clang-format --dry-run --Werror || status=1
select_files '\.sh$|^\.ci/run$' | xargs -r shellcheck --external-sources || status=1
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8 --max-line-length 120 || status=1
select_files '\.py$' | xargs -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports || status=1
tools/check_links.py "$@" || status=1
rm -rf build-lint
cmake -S . -B build-lint -G Ninja >/dev/null
list_translation_units | xargs -r -n 1 -P "$(tools/get_job_count.sh)" clang-tidy -p build-lint --quiet 2>&1 |
  sed -u '/ warnings\? generated\.$/d' || status=1
exit $status
