# A relay that restarts with no verified sibling starves the hosts that are serving

**Open.** It gives no wrong answer. [The fix of bug 65](bug-65-wrong-rows-under-good-checksums.md) caused it, and stays, since that bug served wrong values.

**How it showed.** On a full link both relays of a region were restarted, or one while the other was dead. The plain host was not touched, and refused.
These are single runs on busy cores, at 2 Mbit/s with a target of 30 s and a bound of 45 s. Before that fix the host refused in none.

| seconds for which the host refused | both restart | one is dead, and the other restarts |
|---|---|---|
| four layers of 680 KB, rewritten every 2 s | 33 | 26, and still at the end of the run |
| 24,000 sparse rows, with a backlog past `feeds.memory` | 8 | 17 |

It did not refuse when one relay restarted beside a live sibling, or when the sparse backlog was within `feeds.memory`.

**Found by.** A tester who tried to break the fix of bug 65.

**Cause.** The sender cannot check a waiting row whose base it has not kept: every waiting dense layer, and every row past `feeds.memory`.
So [the verification](../internal/feeding/feed/verify.go) sends each whole, whatever its deadline, and ends only once all have crossed. A layer's mend waits behind the transfer that is under way.
Until then the relay feeds no host that is serving, and on a full link such a host is already about a target behind.

**Tests.** `TestAHostGoesOnServingWhileBothItsRelaysAreVerified` is expected to fail. It passes if a load is made to leave the relay verified.
`TestAHostGoesOnServingWhileOneOfItsRelaysIsVerified` is its control.

**No fix has been tried.** Both that we know of change what counts as verified, where a mistake serves wrong values.

- Rows that a relay has received whole since its start are not from its disk. It could pass those on, with their frontier, to hosts that are as far as its disk was.
- The sender could keep a checksum of the version of each waiting layer that the receiver holds, so that layers need no mend.

**Until then,** restart one relay of a shard at a time, and only while the other is ready.
