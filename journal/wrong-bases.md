# Blocks that were coded against the wrong base

**Problem.** An audit saw relays log "a block does not match the rows held" 44 to 77 times as relays were added and removed, and 362 times after an override.
Each time, the block's length and a 32-bit checksum were all that kept a value that nobody published from the hosts.
No test minded, since the feed just begins again. The simulation now fails on that line, unless a test has planted wrong rows. It then failed in 4 of 450 seeds.

There were three causes.

## 1. A second sender

A relay that imports also takes rows from its sibling. If that one imports too, it replaces bases that the other site still counts on.
That lasts a moment when they change places, and as long as their files differ.

| option | |
|---|---|
| Keep each replaced value for the session | No session would be lost. But comparisons, tombstones and key prefixes would all need two views of a table. Not built. |
| Stop listening to the sibling while importing | Each break in the import would need a new comparison with the sibling, and the relays would change places meanwhile. Not built. |
| **End the import when any other session changes a row** | A few lines, and exact. It can only happen while rows are arriving by the other way, so the region is still fed. |

The same audit scenario then logged no mismatch in two runs, where it had logged 44. The price is more new sessions: 205 in the run that counted them, since any change now ends one.

## 2. A row that reached the receiver first

A sender remembered which of its rows the receiver had in a newer version, but by slot, so not a row that it had yet to get at all.
It then sent its older value, which was ignored, and coded the next against it. We found this by reading: 300 seeds did not. Such rows are now remembered by key.

## 3. Copies that differ below their frontiers

A comparison takes two copies with the same frontier to hold the same rows up to it. An override breaks that, and so does silent divergence.
The sender cannot know of it without comparing every row in every session. **This cause stays**, and here the checksum is the defence.

So it now has 64 bits, for blocks that have bases. The upper half goes in a field beside the block, for 5 bytes. A longer block would have needed a new protocol number,
and so no rolling upgrade. A copy begins at most five sessions a second with its sender, and each ends at its first mismatch. So even 10,000 copies that did nothing else for ten years
would pass a wrong block with a chance of about two in a million.

| mean staleness of `direct` at 64 MB, with one region and one seed | s |
|---|---|
| before | 23.45, 23.46 |
| **64 bits** | 23.64, 23.50 |
| 64 bits only once a copy has had a mismatch, which here sends the same bytes as before | 23.65 |

So runs differ by as much as the bytes could cost, and we kept the simpler and stronger one. Three runs with four regions were void for want of CPU.

**Not kept.** We had the sender remember lost versions from one session to the next. Mismatches after an override were 287 with that, and 245 to 385 in four runs without.

## What `verify` says after an override

It said that all was well. It deleted the rows that the origin never had, and passed over those that a region held in a newer version.
A sender whose frontier covers a version that it lacks now sends its own row as a mend. The receiver cannot go back, so it counts the row, and `verify` fails and says what to do.
The origin could publish its older value again by itself, but that would overwrite an acknowledged row with a staler one. The trainer has the right one.

**Not mended.** Once the tombstone of a lost delete has expired, the row looks like one that went missing, and an audit puts it back under its older version.

All of this section has since been replaced: [an override now stamps every row again](after-an-override.md).

## Two ways to be fed nothing, found on the way

- **Relays whose files differ.** If both took a partition to be theirs, they displaced each other at the sender before any comparison ended. If neither did, they stood in and gave way in step.
  A new simulation, in which relays restart with another order in their files, failed to converge in 9 of 60 seeds. Now the first to ask keeps the feed, and the stand-ins wait for different times.
- **A diversion into a loop.** One seed of 300 never converged. A region went round a slow link to a neighbour that looked fresher, but took its rows from that very region. The loop came apart, as loops do,
  and the diversion closed it again at once, so no region got the partition. It never ran out, since each comparison extends it. A diversion now ends once its site has been left.
