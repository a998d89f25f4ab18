# Experiments that were kept as patches

Seven designs that lost their comparison, or that only traced a run, were kept in `bench/` as patches. Six of them no longer applied by release 0.6.0, and the move of the directories ended the last.
A patch that does not apply looks like a feature and is none, so they were deleted. Release 0.6.0 has them all: `git show ca42e91:PATH`. Each commit below was checked with `git apply --check`.

| Path | Applies to | Result |
|---|---|---|
| `bench/handover/election.patch`, `no_staging.patch` | 135ac10 | [Handover](handover.md) |
| `bench/hosts/command_trace.patch` | b9ec8696 | [Many machines](many-machines.md#which-stage-makes-a-fault-late) |
| `bench/hosts/longer_bidding.patch` | ecd7691a | The same |
| `bench/hosts/host_queue.patch` | 21b33417 | [Delay spikes](delay-spikes.md) |
| `bench/hosts/urgent_socket.patch` | 4791c53 | [Frame packing](frame-packing.md) |
| `bench/packing/repeated_frames.patch` | f1872eb8 | The same |
