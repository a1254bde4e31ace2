# Testing the origin's epochs, the publishers' queues and the readers' limits

A model that wrote none of them read the code and ran the real programs. No run lost a row or served a wrong one.
It found three outages, all in the clients' new rules for overload, and each from taking something else for an overload:
[one stall](bugs/900-one-stall-fails-batches.md), [a hasty caller](bugs/901-hasty-lookups-hold-back-others.md), and [another writer](bugs/902-overtaken-lane-shrinks-its-window.md).

## Runs

The first five audits and the first crowd shared six cores with each other and with builds, where the audit asks for two each. The later runs had two or three cores each, and the three fixes.

| run | outcome |
|---|---|
| `together` and `new-tables`, seed 90011; `rollbacks`, 90012 | Held |
| `origin-chaos`, 90011 | **Failed** `hang` and `converge`. The hang led to 902. The origin's last sweep, at 0.2 to 0.6 s a read, had not come round when the run ended |
| The same, later | Held. It had both the fix and more CPU, so it does not show which helped |
| `python`, 90012 | **Failed** `partial` once. The whole Python process stood still for 3.4 s, in all three regions' lookups, which passed the lookup's deadline. The cause of that was not traced |
| The same, later | **Failed** `partial` once; see below |
| `expiry`, 90013; `releases` with Python, 90014 | Held |
| 260 trainers with every answer checked: racing for rows while leaders are killed, paused and unplugged; all reopening; a host's death in a burst of lookups | No breach |
| The same crowd, all writing 50 hot rows through a burst and a kill of the whole origin | No breach. At first publishes timed out after 60 s. Later none failed, and latency was usual 17 s after the fault |
| The lab's `leader-failover` and `crowd` at 16 MB | Passed |
| A lone load of 600,000 rows of 256 bytes, against `cce6a6c3`, one run each | Publishing took 4.3 s for both, and importing 4.2 against 4.3. A lone publish of 100 rows took 11.5 ms against 9.9 |

With 260 trainers on the same hot rows, the median publish took 203 ms, against 37 on the origin of `cce6a6c3`. That is one run each, on unlike cores. A refusal and its second copy each wait for an epoch.

**The audit can accuse a Python reader wrongly.** In the second `python` run, two relays refused partitions 1 and 8 for half a second, between two sweeps. The record has that from the Go reader's calls at the same moment.
Python's error names only the first partition of a refusal, so the checker took the rows of 8 for left out. The checker was not changed. It should get the whole refusal from Python, as it does from Go.

## Changed tests

- `TestAFullNodeTakesTurnsAmongModels` has a stricter limit, but no longer went from a request's table to its model. `TestAMessageWaitsInTheLineOfItsTablesModel` now does.
- The other changed tests of the intake, lanes, node streams, admission and backlogs are as strict as before.
- The lab's trainer now settles a row at its own group's answer. That begins its staleness sooner, and ends its publish latency sooner, so latencies do not compare with older runs.
- `TestASmallBurstMultipliesTheRateThatTheSearchSet` keeps its checks of the burst, and its limit on the rate grew only with the search. It passed three runs of three, each at 3,933 rows a second.

## Not tried

Restarts with a long log, a long hold of a copy's lock during a turn, shedding on a really slow node, `LookupInto` on real hosts, a `Ranker` across a resume, and the late lookup after a host's death.
