# The live page under hung masters and idle connections

## Problem

In 0.4.0 each viewer's request asked every master, with a timeout of 2 s, on the server's one blocking thread. The page made three
such requests in sequence. One stopped master therefore cost seconds per viewer and refresh, and a failed refresh only dimmed the last
state, so a dead area read "protected". Separately, the HTTP server stopped accepting at 64 connections until their 5 s timeout, which
is longer than a client's, so 70 idle connections made `wabp block` fail.

## Options

| Option | Result |
|---|---|
| More blocking threads | Not built. Each answer still waits 2 s for the hung master, and the masters' load grows with the viewers |
| The page asks for each area separately | Not built. A browser has six connections to a host, which hung areas would fill |
| One poller per master, merged at each request | Not built. It mixes answers of different ages: a handover shows no holder, and a hung holder's last answer still counts |
| One poller per area, using only the answers of its current poll | Chosen |

The server's states have an age, to which the page adds the time since it sent the request; no clocks are compared. The page
renders on a timer, because a stopped monitor gives neither an answer nor an error.

The history is not cached, so `/api/v1/decisions` keeps its meaning. It takes the masters' progress from the poller and skips a remote
master that failed the poll. My first version missed a master whose status answers while its log does not: each query still took
2 s. Now one query waits, and a background retry decides when that log is asked again. Equal queries that have not started share
a call. Joining a running call would save more, but could answer with a log older than the request.

A higher connection limit only moves the failure, so a new connection evicts the oldest that waits for its client. Requests queued
behind a stalled disk cannot be evicted and would lock orders out in the same way; they may use half of the connections.

## Numbers

Three areas of 12 substations, one holder stopped with `SIGSTOP`, ten Chromium windows, 15 s, the versions alternating. The 32-core
host had a load average of 55 to 77 from other work.

| Version | Updates of each viewer | Median interval | Maximum, in each of three runs |
|---|---|---|---|
| 0.4.0 | 0, in all three runs ("signal timed out") | | |
| Pollers | 29 to 31 | 501 ms | 598, 847, 802 ms |

## Left

The monitor now sends each master four status requests a second, even without viewers; that cost was not measured with 16 areas. A local
log is read from its files, so a stalled local disk delays the list of decisions, though no area's state.
