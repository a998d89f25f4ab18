#!/usr/bin/env bash
# Prints JOBS if it is set, or else the number of compilers that the cores and the memory allow.
set -euo pipefail

bytes_per_job=$((1700 * 1024 * 1024))
memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
job_count=$(nproc)

# A container's limits. Each file holds "max" where there is none.
if [[ "$(cat /sys/fs/cgroup/memory.max 2>/dev/null)" =~ ^[0-9]+$ ]] && ((BASH_REMATCH[0] < memory_bytes)); then
  memory_bytes=${BASH_REMATCH[0]}
fi
if [[ "$(cat /sys/fs/cgroup/cpu.max 2>/dev/null)" =~ ^([0-9]+)\ ([0-9]+)$ ]]; then
  core_quota=$((BASH_REMATCH[1] / BASH_REMATCH[2]))
  ((job_count <= core_quota)) || job_count=$core_quota
fi

((job_count * bytes_per_job <= memory_bytes)) || job_count=$((memory_bytes / bytes_per_job))
echo "${JOBS:-$((job_count > 0 ? job_count : 1))}"
