#!/usr/bin/env bash
# Runs the formatters, linters and type checker. Arguments limit the check to those paths.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t files < <(git ls-files --cached --others --exclude-standard -- "$@")
select_files() { printf '%s\n' "${files[@]}" | { grep -E "$1" || true; }; }

select_files '\.(cpp|hpp)$' | xargs -r clang-format --dry-run --Werror
select_files '\.sh$|^\.ci/run$' | xargs -r shellcheck
select_files '\.py$' | xargs -r /usr/bin/python3 -m flake8 --max-line-length 120
select_files '^(bench|tools)/.*\.py$' | xargs -r /usr/bin/python3 -m mypy --strict --ignore-missing-imports
select_files '\.cpp$' | xargs -r -n 1 -P "${JOBS:-$(nproc)}" clang-tidy -p build --quiet 2>&1 |
  sed '/ warnings\? generated\.$/d'
