# Hosts refuse just after a cut of 8 minutes

**Fixed** for one region. With three, at 15 times real speed, the lab [still just misses](#outcome).

`cut8 --size 32MB --speed 15 --regions 1` passed once, at `2a37d744`, and was not run again until the runs below. Each had four cores.

All hosts serve through the cut. About two minutes after the link comes back, half of them refuse, and within three more minutes all are ready. No run served a row past the bound.

| product | rows refused, by seed |
|---|---|
| `56176f34` | 6,676; 3,374; 10,736 |
| the same, with an eighth of the link for hot rows in a hurry, as before `434e0713` | 3,549; 12,541; 11,356 |
| the same, with full turns behind a long backlog | 5,854; 1,382; 3,034 |
| `09d9d624` | 1,511 |

Both guesses were wrong. A hurry is only for a restarted host, and the fault is older than the smaller turns.
A third guess was that the margin covers the cut, but not the time that the link then needs for the rows that fell due during it. That was wrong too.

## The trace

A build logged each partition's oldest row, backlog, margin and bytes every 10 s, each subscription and turn, and each host's proved age. Times are in model seconds, of which 15 make a real one.

**The link is wide enough.** The cut takes the backlog from 2.4 to 6.0 MB. Rows get about 11.6 KB a second, and the oldest get seven eighths of that.
A row costs 145 bytes after the cut and 133 before, so no bases are missing. Once a partition is sending, its age *falls*, by about half a second in each.

So the peak is a sum, and a host refuses at 891 s:

| | planned | traced, in four runs |
|---|---|---|
| the oldest row before the cut | 291 | 322 to 356 |
| the cut | 480 | 480 |
| until the last partition sends again | 75 | 70 in the run that passed, and 149 and 152 in two that failed |
| the proof's way to the host | 45 | about 20 |

## Causes

1. **A new session was starved by late ones.** This is what failed the runs. A late stream waits one round for its turn, and a punctual one 64. But a stream found that it was late only in its first turn.
   So one that opened just after others on its connection waited for 64 turns of each, before it could even send its `Start`. A change of importer or leader on a full link could meet the same.
   Now a stream's first turn comes at once. And no stream waits for over a tenth of the target, a rule that used to hold only beside dense layers.
2. **The last relays to dial were suspended.** All four had been absent for 15 real seconds, so as soon as two had connected, the others could be spared. Their recall took up to 3 real seconds,
   their siblings stood in, and those sessions met the first cause. Now a relay must have been spare for 5 real seconds.
3. **A recall waited for a question that was asked only every 2 real seconds.** With three regions or more, every relay behind a cut is recalled. It is now asked every 0.4 s while a relay that has just connected is waiting.
4. **A connection with no backlog waited a real second for each round trip of its comparison.** The budget deals by bytes sent for weight. Its handshake counted at a weight of 1, and late connections' rows at 16.
   It now ranks as if it had the greatest weight on its link.
5. **The stalest partitions had given up 30 to 65 s of their margin** before the cut. It may now [cost 12%](../a-margin-for-a-cut.md#from-8-to-12) in place of 8%.

| cause | the test that fails without its fix |
|---|---|
| 1 | `TestASessionThatOpensLateIsNotStarvedByOneThatIsAsFarBehind`, `TestLateStreamsKeepNoOtherWaitingForOverATenthOfTheTarget` |
| 2 | `TestNoRelayIsSuspendedForBeingTheLastToDialAfterACut` |
| 3 | `TestARelayThatReturnsJustAfterAnotherIsRecalledAsQuickly` |
| 4 | `TestAConnectionWithNoBacklogIsNotHeldUpByHeavyOnes` |
| 5 | `TestASlightlyThinLinkKeepsMostOfItsMargin` |

No test was replaced.

**What failed.**

- Noting a session's lateness as it is accepted. It passed `cut8` twice, but a punctual session then waited longer for its `Start` beside a late one, and `TestPartitionsShareAConnectionEvenlyUnlessOneIsLate` failed.
- Asking one question at once for each new recall. The simulation's second relay still waited. Seals are spaced out, so that question probably overtook the seal that it is about.

## Outcome

All runs shared four cores and a disk with other work.

| product | regions | seed | the last partition sends after | a host's greatest age | rows refused |
|---|---|---|---|---|---|
| `c7ff1788` | 1 | 1; 2; 3; 4 | 70; not traced; 149; 152 | not traced; not traced; 1,032; 1,005 | 0; 7,056; 9,640; 10,951 |
| causes 1, 2 and 5 fixed | 1 | 103; 3 | 53; 58 | 863; 881 | 0; 0 |
| the same, and the disk hung for seconds, about 4 minutes before the cut | 1 | 101; 102 | 56; 62 | 994; 898 | 15,834; 1,221 |
| the same, on cores that were 92% busy | 3 | 104 | 98 | 900 | 1,025 |
| and cause 4 | 1 | 201; 202 | 46; 42 | 881; 855 | 0; 0 |
| all five | 3 | 204 | 63 | 898 | 111 |
| all five: `7be8fffd` | 1 | 301; 302; 303 | not traced | not traced; the worst rows served were 824; 817; 832 | **0; 0; 0** |

What is left of the resumption is 3 or 4 real seconds: a new dial, the judging of a relay's claims, its recall, and a comparison over a way back on which the relay has lost its lease.
The lab multiplies those by its speed, and a real cluster does not. That it would have about 45 s to spare is worked out: no run was made at a lower speed.
A second fault just before the cut uses up the same margin, as the hung disk did.
