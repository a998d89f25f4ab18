# Simulating on several cores

## Problem

`wabp simulate` took 23 to 28 s (0.6.0) for 10 s of a storm on 120 substations, and printed nothing meanwhile. The aim was 8 s.
No function had over 3.5% of the profile at 372654c:

| Part | Share, % |
|---|---|
| Substations: monitors 30, encoding 10, simulated instruments 6, the rest 13 | 59 |
| Two masters, with decoding | 22 |
| Network model, traffic recorder and scheduling | 6 |
| Kernel, libc, MACs and others | 13 |

One thread therefore could not reach the aim. With a thread for each node, the limit is one master (11%) plus the serial part (about 10%,
with the recorder's decoding and the grid): a factor of 4.8.

## Options

| Option | Result |
|---|---|
| Keep the old order of events, and run independent slices at once | Rejected on paper. A node's 2 ms slice began at its own wake-up, and the network's random draws followed the order of the slices. Each slice then depends on all that began before it |
| One random stream for each path | Not needed: it would make the draws independent of the order, but the recorder and the shared queues would still need one |
| **Rounds:** all nodes run to a common end, one shortest path delay ahead, with their sends and trips buffered. One thread then forwards those in the order of the wake-ups | Chosen. The output is the same for any number of threads |
| Record one round during the next | Not built. It needs a copy of each datagram, and would save about 15% of the elapsed time |

Rounds changed the order of the draws once, so each seed has other jitter and losses than before. All simulation tests passed unchanged.

A node prefers one thread, and the others steal it if that one is late. The caller waits only for tasks that have started. A barrier
would wait for every thread to get a core, 500 times a simulated second.

A campaign still gives each run one thread, but its last runs share the threads that have ended, because one run in 20 is up to ten times as long as the others.

## Results

An idle 32-core VM, alternately. The second column has the changes of cost-of-a-tick.md up to the cached magnitudes, and the faster block codec.

| | ca42e91 (0.6.0) | 454cf6f |
|---|---|---|
| Elapsed, s | 28.1, 26.6, 22.7 | 8.7, 7.7, 19.0 |
| User time, s | 27.9, 26.4, 22.4 | 37.0, 34.2, 47.5 |

A second comparison, after further features had been added to the nodes:

| | ca42e91 (0.6.0) | 8a9f8b8 |
|---|---|---|
| Elapsed, s | 22.7, 24.0, 30.3 | 8.2, 9.1, 8.7 |
| User time, s | 22.5, 23.8, 30.1 | 35.7, 39.1, 36.3 |
| `storm.toml` without `delay_ms`, elapsed, s | 5.2, 4.0, 5.3 | 3.5, 3.6, 3.3 |

TSan reported nothing for the demo's scenario on 40 substations and four threads.

In the last run of 454cf6f the VM's cores waited 46 s for the host's. A round ends only with its slowest task, so stolen time costs more than with one thread.

## What stands in the way

- The serial part is now over half of the critical path.
- A scenario without `delay_ms` has paths of almost no delay, such as a master's to its own substation. Its rounds hold only
  the nodes that wake at one instant, as substations do on a tick, which leaves half of the work on one thread. The same holds for any scenario while a decision trigger is armed.
  More needs a lookahead for each pair of nodes.
- The CPU time is about half more than 0.6.0's, partly from the threads, so sweeps should use `--threads 1`.
