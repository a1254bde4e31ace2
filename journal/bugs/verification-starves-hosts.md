# A relay that restarts with no verified sibling starves the hosts that are serving

**Fixed,** first for dense layers, and [then](#outcome) for a backlog of sparse rows that has outgrown `feeds.memory`. It gave no wrong answer.
[The fix of bug 65](65-wrong-rows-under-good-checksums.md) caused it, and stays, since that bug served wrong values.

**How it showed.** On a full link both relays of a region were restarted, or one while the other was dead. The plain host was not touched, and refused.
These are single runs on busy cores, at 2 Mbit/s with a target of 30 s and a bound of 45 s. Before that fix the host refused in none.

| seconds for which the host refused | both restart | one is dead, and the other restarts |
|---|---|---|
| four layers of 680 KB, rewritten every 2 s | 33 | 26, and still at the end of the run |
| 24,000 sparse rows, with a backlog past `feeds.memory` | 8 | 17 |

It did not refuse when one relay restarted beside a live sibling, or when the sparse backlog was within `feeds.memory`.

**Found by.** A tester who tried to break the fix of bug 65.

**Cause.** The sender could not check a waiting row whose base it had not kept: every waiting dense layer, and every row past `feeds.memory`.
So [the verification](../../internal/feeding/feed/verify.go) sent each whole, whatever its deadline, and ended only once all had crossed. A layer that was under way crossed twice.
Until then the relay feeds no host that is serving, and on a full link such a host is already about a target behind.

**Fix, for layers.** A feed to another site remembers a hash of the last four versions of each layer that its receiver may have held, and compares by that. Four, since a crash loses what was on its way.
A layer that it cannot check, and that holds the frontier back, is not sent again: the verification waits for its ordinary transfer. What an unverified relay may serve or pass on has not changed.

**Cost.** The sender hashes a layer once for each time that it crosses. The hashes are not saved or shared, so a new leader may still send a layer whole, once.

**Tests.** `TestAHostGoesOnServingWhileBothItsRelaysAreVerified` fails without the wait, and `TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideManyLayers` without the hashes.
`TestARelayIsNotVerifiedWhileAWaitingLayerFromItsDiskIsWrong` fails if either lets a wrong value by.
`TestAHostGoesOnServingWhileItsRelaysAreVerifiedBesideSpilledRows` is for sparse rows.

**What failed, for sparse rows.** These were built, and tried on 24 simulated loads with a bound of 6 s. The figures are the host's greatest age in one of them, with 2,400 rows and 24 KiB for feeds.

| | seconds |
|---|---|
| no verification | 5.7 |
| as it is | 8.5 |
| a hash for each waiting row that has an entry and no base | 6.6 |
| that, and rows at the frontier are left to the backlog, and none is sent that is newer than the session | 6.8 |
| that, and every row is left to the backlog | 9.2 |

With delta coding, which is the default, the best of them went only from 8.8 to 7.9 s. A spilled row is one bit, so there is no room for its hash, and every range that has one must be listed.

A second attempt measured where the time goes. In the test, the relays wait 2 s for their region to connect (`gather`), open their sessions in 1 s, and are verified in 2.2 s more.
Only the last part is this bug, and it grows with the backlog. Each cell is the host's greatest age, from least to most in four simulated runs: two moments of restart, with and without delta coding.

| seconds, against a bound of 6 | 1,200 rows, as in the test | 2,400 rows |
|---|---|---|
| no verification | 3.9 to 5.7 | 5.9 to 7.0 |
| as it is | 5.6 to 6.8 | 8.2 to 9.2 |
| no other row is sent until the comparison is done | 5.6 to 6.9 | 8.2 to 9.2 |
| a relay stops waiting for its region once it has caught up with a sibling | 3.5 to 5.0 | 6.9 to 8.2 |
| both | 3.6 to 5.0 | 6.9 to 8.0 |

So other rows do not delay the verification. **The shorter wait keeps the test's load within the bound, but is no fix,** and was not kept: it saves at most 2 s at any bound, and the real runs above refused for 8 and 17.

**Not built.** The relay could pass on at once the rows that have arrived since its start. That is sound only for a host whose frontier has reached the one on the relay's disk, and that has every row
which the disk has above it. A host is often a ping behind, so relays would have to drain before they stop, and log a frontier that lags.
In 24 simulated restarts, the host met both conditions in every partition only once. It lacked up to 96 rows. So a fix must also let the relay ask for just those rows again, which needs a new message.

## Outcome

[The new backlog](../a-smaller-backlog.md) keeps an entry for every waiting row. That alone did not help: the host still refused, since the test's feed sends raw rows and kept nothing of their values.
Now a feed to another site keeps a hash wherever it keeps no base, and the test passes with and without delta coding. It costs 8 bytes and one hash for each such row.
The real runs above were not repeated.

Hashes are not saved in checkpoints, and a row that a comparison finds has none. Such a row is still sent whole if it is waiting when a verification comes to it.

So is a row that has [overflowed](../entries-that-give-way.md), under a `feeds.memory` that is too small even for the entries.
