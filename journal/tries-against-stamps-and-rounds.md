# Tries against stamps, rounds and the ration

A model that had not written [the rounds](rounds-in-place-of-backlogs.md) read them for holes, and ran the real programs. It found no hole, and two catch-ups that had got worse: bugs [1790](bugs/1790-four-rounds-crowd-each-other-out.md) and [1791](bugs/1791-round-waits-between-small-tables.md). Both are fixed.

## What held

The load wrote most rows so seldom that a hole would last. It had two models, dense layers, deletes of most of a table, a table that began late, a dropped table, bursts and quiet spells. The target was 6 s, so stamps came round in 12 s.
Hosts were paused, slowed, killed and given cards of 1 to 12 Mbit/s, for up to ten targets. Relays were paused, killed and stopped, and some came back from their disks with another target.

Every few seconds, each relay and host was asked for its frontier and then for every row. Each row whose last change was under that frontier had to have that version, or be absent. At the end every value was compared.

| run | links | rows checked | holes |
|---|---|---|---|
| one region, 2 minutes | idle | 64 million | none |
| one region, 4 minutes | 5 Mbit/s | 92 million | none |
| a mesh of two regions, 4 minutes, twice | 6 Mbit/s | 123 and 117 million | none |

The thin links were meant to be full in the bursts, which we did not measure. Every node had converged within 7 s of the last fault.
In the meshes no table was dropped. The origin had not taken the file that retired it, since that also changed the target, and so refused. The script at first overlooked that, and reported the table's rows on every node.

With a first form of the two fixes, the sixteen slow hosts of bug 1331 all caught up within 16 s of their trouble's end, and no healthy node lagged by more than 0.5 s.

## The tests that were changed

| test | verdict |
|---|---|
| `TestSessionsCatchUpAFewAtATimeThoughAllChangeFasterThanTheirTurns` | **Not as strict.** Four sessions at a third each are more than a connection carries, so the lower rate hid bug 1790. It stays, beside a test at a third in which all 24 must end. |
| `TestAReceiverCatchesUpWithATenthMoreRoomThanTheBlocksTake` | It has the same limits, but no longer counts the first turn's raw bytes. Like the old one it has one narrow session, so it could not show bug 1790. |
| `TestABlockIsCodedAgainForOnlyAFewSessionsAndThenFreed` | Weaker in one point: the old test held the memory that was set aside to a limit in bytes. This one limits the sessions, and a tail's own limits must do the rest. |
| The other rows of that entry's table | As strict, or stricter, for what the code now does. We read them, and planted no bug for each. |

We planted seven more bugs in the rounds.

| planted bug | caught by |
|---|---|
| A wait of over 128 epochs takes only the remainder's stamps | `TestNoRoundLeavesAHole` |
| A row that a comparison leaves to a round does not hold the frontier back | the same |
| A round promises the frontier of its end | the same |
| A session that must yield goes on | `TestHostsThatAreOffTheLogCostTheirRelayNothingWhileTheyWait`, which had not been seen to fail |
| Hosts that are off the log take each row off the fast path | the same |
| A relay that also feeds a region records rows for such hosts | Not by that test, so we added `TestARelayThatFeedsAnotherRegionRecordsNothingForAHostThatIsOffTheLog`. |
| A fill that had to wait leaves out a table that came meanwhile | By no test of rounds, tails, fills or tables, though it is a hole. We added `TestAFillThatHadToWaitBringsATableThatCameMeanwhile`. |

## Leads

These come from reading, and none was shown on the real programs. The first two need fills that hold every place for minutes.

- A connection keeps the rank of its first session that fell behind. So a host that is serving waits behind every fill if that session was a comparison, or a new model's fill.
- One round in vain sends a sibling, or a host that is serving, behind all fills, including those that ask later. Nothing raises a rank with age.
- In a partition that has been quiet for two targets, the last position is forgotten at the first epoch after the next change. A host that is away just then is compared. That costs time and no row.
- We did not try an override during a round, or a relay that stays short of CPU.
- The ration's and the store's other new tests have still not been seen to fail.
