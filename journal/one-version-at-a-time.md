# One version at a time, and stored data of every version

**Problem.** Nodes carried branches so that they could run beside earlier programs. Several of them turned a check off for any peer, since an old peer and a damaged message look alike.
A member followed a leader that gave no verdict on its log. A progress message whose checksum was 0 moved a frontier. An origin node answered by its own file while a peer had no catalog.

| option | cost |
|---|---|
| Keep the branches, and choose them by a version in the hello | The checks would hold between new nodes. Each later change of the protocol must be thought through in every mixture. Not built. |
| **Raise both protocols once, and refuse older peers** | One stop of the origin. Lookups go on. |

Feed protocol 3 became 4, and `freshet-raft/1` became 2. An origin's folder went from format 2 to 3, since an older program skips log entries that it does not know.
[docs/upgrade.md](../docs/upgrade.md) has the procedure. Its order also closes [a bug](bugs/new-reader-in-an-upgrade.md).
Its test passed once from the real command of `8be687e0` too.

## What looked like old code, and was not

- **`takes_forwarded`.** We deleted it, and had to put it back: a relay that fetches rows from a host leaves it off.
- **A checksum of 0.** That same refill cleared a message's checksum after it had taken out the host's drops. Three tests failed. It now sums the message again.
- **`Seals.Unsealed`, the id `legacy`, unknown entry sums and empty histories** are in stored folders, so their readers stay. Nothing sets `Unsealed` any more.
- **Tests that play a thief** sent no checksums. They would have gone on passing, with their lies dropped unread. They now sum their frames and answers.
  The host's and status's unit tests ran an origin with no cluster id, by accident, and now give it one.

## Stored data

`e2e/testdata/stored` has four archives of 90 to 175 kB, which `make.sh` there wrote with the commands of `5d53c00`, `a173961` and `8be687e0`. Each has six nodes' folders and an export,
with every row format, updates, deletes and revived rows, half in checkpoints and half in logs. The fourth has an override and an imported salvage in each half.
Building the old commits in CI would need the history, and a minute or more for each.

The tests read each folder by itself too, since in a running cluster the peers would make up for one that was misread. That found a mistake in our first archive:
a relay of `5d53c00` keeps no log, so the one that we had killed really lacked its last rows. Rows that a relay or host saved before there were cluster ids are read whole, but are still fetched again before they are served.

## Tests that were replaced or deleted

| test | what became of it |
|---|---|
| `TestAnEarlierReleaseGetsNoSeatInAGroupThatWasOverridden` | Deleted. Such a node gets no connection: `TestANodeOfAnOlderProtocolIsToldWhatToDo`. |
| `TestANodeOfFeedProtocolTwoIsRefused` | The same for protocol 3, as `TestANodeOfAnOlderFeedProtocolIsRefused`. |
| `TestAnEarlierReleaseIsSentWholeMessages`, and the case "both run an earlier release" in `health` | Deleted with their flags. |
| `TestFaultsWhileLongMessagesGoInParts` | All nodes join parts now, where a quarter did not. That removes a random draw for each node, so a seed plays other faults than before. |
| `TestASenderUsesOnlyWhatItsReceiverKnows` | `TestAbbreviationsSaveAByteOnEachRowOfASmallTable` compares with what the deleted switch gave: 10.67 bytes a row, against 9.51. Without grids too it was 23.32. |
| `TestExactRowsPayNothingForGrids` | Compares with the sizes that the deleted switch gave, and no longer byte for byte. |
| `TestABlockWithBasesMustPassBothHalvesOfItsChecksum` | A missing half used to have to pass, and must now fail. |
| `TestMarksThatAnEarlierReleaseDidNotSealHaltARestoredGroup`, `TestARelayKeepsSealsAgainOnceALeaderMakesThem` | The relay learns from its folder that it has unsealed versions. The assertions are the same. |
| `TestANewReaderFindsHostsThatAreNotUpgradedYet`, an expected failure | `TestANewReaderFindsAHostThroughoutAnUpgrade` follows the new order, and makes a reader after each step, with the same 10 s. |
