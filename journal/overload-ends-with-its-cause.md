# An overload of lookups ends when its cause does

**The problem.** After a burst of 3 s, or a host's death for 1 s, nearly all lookups went on timing out for 5 to 21 s, at a load that had been served before.
In [`lookup-overload`](benchmarks-in-the-targets-shape.md#the-references-figures), hosts answered 1 to 7% of their peak rate in time, and rows took up to 15 s to reach them. Reading the code gave three causes:

- The hedge delay learns only from answers. When all lookups time out it learns nothing, so each goes to several hosts just when they have least room.
- A host read the rows of calls whose callers had gone.
- Nothing bounded the lookups that were admitted. One dump had 940 waiting for a partition's lock, and a feed waited behind all of them each time that it woke.

## In the reader

The rows marked *reasoned* were not built.

| option | verdict |
|---|---|
| Only drop and refuse on the host | Reasoned. Most of a small call's cost is the kernel, TLS and gRPC, which a refusal pays too. At three times its capacity a host would spend its core on refusals |
| Count timeouts as slow answers | Reasoned. One stalled shard would then delay the hedges of all others |
| One bucket of hedges for each reader, filled by a tenth of its lookups | Reasoned. A host that stalls under a busy reader needs hundreds of hedges in 20 ms, and a reader that makes one lookup a second needs one for every probe |
| Fail at once past a limit | Reasoned. After one unlucky timeout, a batch job with a long deadline would get errors from a healthy host |
| **For each host, a limit on calls in flight and a debt, both moved only by calls that time out or are refused** | Chosen. Until a call fails, nothing changes. A stalled host runs up only its own debt, so hedges to the others stay free |

Slow answers do not cut the limit, since a lookup's natural time may be most of its deadline, and the limit would then stay at one. They only do not raise it.
Lookups that wait for room have no queue. Each looks again after as long as it has waited, which favours the newest, and needs no lock in Python, where an interrupt could leave one held.
The price is that an old waiter can be passed over until half of its time is gone. Python's small lookups skip the account until a host has a limit.

## In the host

Two lookups for each core have a turn, and the rest are parked. A call whose caller has gone is dropped when its turn comes.
A direct call now carries its timeout. Most of its wait is in the socket, so the host asks the kernel when the socket last received data. A connection has one call at a time, so that is when the request came.
The caller's own clock would have needed no system call, but a step of it would have dropped every call. Connections that were used in the last 10 ms skip the question.

## Results

`lookup-overload` at `c07344d1`, on twelve quiet cores of an AMD EPYC machine. The reference's figures are from six busy cores, and it was not run again. No promise was broken.

| sustained | usual | `offered_share` | `goodput_share` | recovered from the burst, s | from the death, s | worst delivery, s | outcome |
|---|---|---|---|---|---|---|---|
| 6,189 | 2,353 | 1.9 | 1.09 | 0 | 1.3 | 0.53 | passed |
| 4,152 | 2,182 | 2.6 | 1.38 | 0 | 0 | 0.46 | failed: `usual_busy` was 0.53, not 0.55 |
| 4,594 | 1,630 | 1.7 | 1.12 | 0 | 0 | 0.41 | failed: the search found no upper end |

The two failures are of the scenario's checks on its own search, and were not run again. The search is noisy, which flatters the shares: against the best rate that it ever found, the bursts were served at 1.09, 0.92 and 0.83.
**What the reader's and the host's changes gain by themselves was not measured.** The hedge's factor was 4 in these runs, and is now 3.

**One later run missed a limit, and we do not know why.** It had the factor of 3, and only three cores of a busy machine, where the scenario asks for eight quiet ones. `goodput_share` was 0.95, nothing failed after the burst, and rows took at most 0.16 s.
But the last late lookup came 6.6 s after the host's death, where 2 are allowed. One late lookup is enough for that, and the run's logs were not kept.
Readers hear of a returned host at their next refresh, up to 5 s later, and all 48 then shake hands with it on the shared core. So look there first, and then at the factor.

Eight Python rankers offered 120 lookups a second of 3,000 rows, and then 600 for 3 s, to two hosts with a fifth of a core. In the burst the old client had 27 a second answered, and the new one 212.
That is one run each, both against the new hosts, so it is the reader's gain alone.

## A stalled host

A request of 26 × 512 ids waited 80 ms, because all its 13,312 rows counted toward the delay of each call. Now a call's own rows do, as they already did in Python.
`go test ./bench -run '^$' -bench FanOut -benchtime 1x` stops six of 48 hosts in turn. All 53 nodes and the client shared three cores of a busy machine, so a call usually took about 8 ms.

| | slowest request of each stall, ms | p99 with no stall, ms |
|---|---|---|
| `b66370e3` | 84, 82, 82, 82, 82, 82 | 66 |
| by the call's rows, after four times the usual time | 38, 27, 41, 43, 38, 43 | 40 |
| the same again | 75, 39, 37, 28, 31, 35 | 49 |
| **after three times** | 26, 22, 25, 23, 23, 25 | 27 |

The machine was quieter in the last run, so the factor's own gain is less than it looks. A request that asks one host for over 4,096 rows still waits 20 ms more for each 4,096.

## Memory

With 32 cores, a flood of large lookups grew a host by 1.1 and 2.8 GB, though only 256 MiB could be lent. Three kinds of buffer were not counted: idle ones, of which a `sync.Pool` hides one for each core;
those of evicted clients, which were written off while gRPC still had them; and garbage. We did not find out which mattered most. A `stock` now knows every large buffer by a weak pointer, and lets at most 512 MiB exist.
The same flood grew a host by 577 MB, with `GOMAXPROCS=32` on three real cores. It has not been repeated on 32. Buffers under 256 KiB are still counted only while they are lent.

## A test that failed now and then

The scenario of a stalled host sometimes counted three calls over direct connections. The first guess was a healthy call that was slower than the hedge, but there is no third host to ask.
The reader was repeating the abandoned direct call by gRPC, under a context that had ended. `TestADirectCallThatIsNoLongerWantedIsNotRepeatedByGRPC` shows that every time, and the scenario is unchanged.
