# Rolling back

## The problem

A trainer that set every weight to 60,000 was served in every region within a second. Going back needed an export made beforehand, and `import --writer` fenced one name, so a second rank wrote over it at once.

## Where the old rows come from

| option | for | against |
|---|---|---|
| An old checkpoint, and the Raft log since | No CPU while nothing is wrong. | Undoing one minute reads the whole model. Checkpoints are fuzzy and overwritten, and the log is cut each round. |
| History in the regions | Nothing crosses. | Every relay needs the disk, and hosts would serve values under no version of the origin's. |
| **An undo log of each minute's first changes** | Undoing a minute reads 6% of the model. The filter "older than the point" gives one value a row, with no index. | It costs CPU and disk all the time. |

Only the last was built. At 512 MB of the reference workload it takes 33 MB a minute on each node, so the 32 minutes that are kept are 2.1 times the rows.
`BenchmarkHistory` puts its CPU at 0.20 to 0.22 µs a row on each member, or 0.64 for three: 5% of 13 µs. The lab's `cost` was run with and without it, but all six runs were cut short by too low a timeout, and gave no figure.

## Members that lack it

| option | outcome |
|---|---|
| Send the history with a snapshot | Rejected. It triples a snapshot, and a full disk's gap would need a repair of its own. |
| Only a member with all of it may lead | Rejected. History would then decide availability. |
| **Read each span of versions from whichever node has it** | Records follow from the log alone, so spans of different nodes fit together. A restart, a snapshot, a flipped bit and a full disk are all one case: a gap. |

Each block names the term of its last version, so a block of a log that a restore has lost is passed over. Nothing is ever truncated. The price is that replacing all three nodes of a group, and switching them off, loses the history.

## Smaller choices

- **Tombstones are not kept longer.** A row that was deleted, lost its tombstone and came back has a second record that says "absent". But while the writers are stopped, any row above the stop has been restored,
  so the first record wins. The same rule lets an entry end anywhere, and a new leader go on from one version.
- **The origin drives, not the command.** A half-done rollback is worse than none, and a closed laptop must not leave one.
- **`5m` counts from the stop** while the writers are stopped. Otherwise the same command, run again after an interruption, would choose a later minute and bring bad training back.
- **Writers from before the resume stay fenced.** One that was paused throughout still has the bad weights, and a mirror believes that the cluster has them.
- **`RolledBackError` is no `FencedError`.** A fenced lane stops waiting for requests in doubt, but this writer can still publish to other releases. And the layouts' writer retries a `FencedError` for ever.
- **The history is read through between the stop and the first row.** Reading it before the stop would leave the bad trainer running meanwhile, so only the blocks' spans are checked then.
- **Wrong clocks.** Versions never fall, so a slow leader dates ten minutes of changes at one second, and a rollback would keep them in silence. An entry that is dated over 20 s before its version marks that span, which is then refused.
- **An export merges in the client.** The log is in order of time and a listing in order of key. An index on the origin would cost every publish.

## How fast it crosses

One region, direct, exact, with the leader of group 0 killed meanwhile and the trainer going on as soon as the command ends. Each line adds to the one above. Figures are `undone_after_s`.

| change | 1 minute | 10 minutes | run |
|---|---|---|---|
| Paced within the widest window, as ordinary rows | 389 | 1,519 | 32 MB, speed 10 |
| Restored rows go ahead of the priority index | 274 | 1,570 | the same |
| A rollback may fill the backlog, and its groups stay level | | 1,131 | the same |
| A first pass over the rows that are still pending, which take no room | | 550 | the same |
| the same | 263 | | 512 MB, speed 1 |
| Restored rows go ahead of the margin for a cut | 264 | 610 | 512 MB, speeds 2 and 3 |
| A row stays marked when a note shows that its bad value had crossed | 248 | | 64 MB, speed 2 |

The small runs had three cores that were 87 to 97% busy, and at speed 10 a leader's death costs ten times as much. They show only the direction. No row failed in any run.
The last four lines had 5 to 8 minutes of warm-up, where the scenarios have 15.

At 3 TB the links' budget is the same share of the model, so the time on the links is the same. One minute is 700 million rows, or 3.7 million and 1 GB of history for each of 192 groups, read three times.
Three shared cores restored 120,000 rows in 4.6 s. At that rate for each core, 1,536 cores take 52 s, which runs beside the crossing. That was not tried on separate machines.

## Wrong guesses

- **That the drift index would favour restored rows by itself.** It is multiplied by the read rate, so cold rows kept their bad values until their deadlines.
- **That a rollback is a load like any other.** Most rows of a long spell are still pending. While the pacer held them, deadlines sent their bad values, which hardly code, and each then crossed twice.
  Restoring a pending row adds nothing to a backlog, and often makes it equal to its base.
- **That "ahead of all but deadlines" left most of the link.** Deadlines are brought forward to keep a margin for a cut.
- **That the clocks could be checked at every step.** A clock that jumped during a rollback then stopped it half way. The group simulation found that.

## Not done

- **One minute takes 250 to 265 s, against a target of 120.** The served error falls a thousandfold in about 115 s. A small rest then waits, as it seems, for its deadlines.
  Neither going ahead of the margin nor keeping the mark through notes removed that tail, so its cause is not known. In each run the dead node led again after about 135 s. No run was made without the death.
- A restored row is marked even if its region holds an older, good value. At most 51,000 of a minute's 120,000 rows can have crossed, so marking only those should more than halve the 115 s.
- The mark is not on the wire. A relay that feeds another region sends such rows by their deadlines. At first it was in no checkpoint either.
- In `chaos`, a clock that jumps hours ahead has all later rollbacks refused, so it draws most of them early.

No test was replaced or deleted. The lab's check that no row expires early now passes over the rows that were published before a rollback's end, since that may have deleted them.

## In `chaos`

Six small runs on two or three cores were void, or gave up. One of `56176f34` on 12 cores passed: `chaos --size 32MB`, seed 1, without faults of clocks. It had 190 faults, four rollbacks and no violation.
Its worst row was 1,330 s stale, counted from the trainer's hand-over while the origin took no publishes. None was past the bound from its publication.
