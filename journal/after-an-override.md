# An override stamps every row again

**The problem.** An override makes one member's log the truth. Regions may hold changes and deletes that it lacks. Lost changes stayed until the trainer published again.
A row whose delete was lost came back under its older version, once the tombstone had gone. And in a rounded table, publishing the same bytes again now changes nothing.

| option | why not |
|---|---|
| The origin stamps again the rows on which a region is found to differ | It cannot find them all. A host may have served a lost version and then lost its disk, and a region in a mesh never compares with the origin. It also lets a receiver write to the origin's log. |
| Each copy gives a new version to a row that it has to take back | The next copy that loads from the origin gets the old version, and its host goes backward. |
| **The origin stamps every row again, and moves its horizon there** | Chosen. Every receiver is then like one that has been away for long: it compares all rows, and absence deletes. |

So an override that lost nothing changes every version too. Nobody can know that it lost nothing.

**How far to jump.** The lost leader's clock may have been ahead by any amount, and the region that knows may be cut off. A margin would be a guess.
Each override adds 10^16 instead, which is the year 2286 in microseconds, and the clock counts on within that era. If an override is itself lost in a second one,
both begin the same era, and only the clocks order them. We first left it at that, and an audit broke two promises with it.
Now such a region is [refused](a-clusters-id.md#a-backup-has-the-right-id), and the next override gets above it.

## Not sending the model again

At first (`f6d545d`) every row had a new version, and so crossed every link and went to every host. At the target size that is 40 minutes of link, with no host ready.
Now a receiver first asks its sender to [vouch](checking-a-refill.md) for its own rows under the new version, and changes the version in place.

| bytes of rows sent after an override that lost nothing, in a simulation with a model of 3,520 bytes | across links | inside regions |
|---|---|---|
| every row is sent | 4,531 | 40,896 |
| **rows are checked first** | 0 | 0 |

The checks cost 0.03 bytes a row if no row differs, and 11.4 if 30% do, as on a full link. They travel toward the origin.

## What we got wrong

- **The frontier stood still for a whole target.** It passes the horizon in one step, when the last waiting row has crossed, and the scheduler sends that row as late as it may.
  On a full link with a target of 100 s, a host's frontier went from 94 s old to 185 s, past the bound. The waiting rows are now hurried, and it reaches 110 s.
- **A lost table.** A sender compares only its own tables. If the override lost a table's first row, the regions kept theirs for good. The simulation found it in 2 of 24 seeds.
  A receiver now drops a table that its sender lacks after an override.
- **A base under a tombstone.** A comparison passes over tombstones below the horizon, and left their bases in the backlog, though absence had deleted the receiver's row.
  The block's checksum caught it, in 2 of 24 seeds. That could already happen, rarely, to a relay that took on a horizon.
- **A frontier that moved on in the lost history.** A relay restamped a row in place, and then turned to a neighbour that had not heard of the override. That neighbour's change lost to the new version,
  so no feed recorded it, and the hosts' frontiers passed it. One seed of 300 found that. Once a copy has restamped a row, its frontier now waits for the override.
- **Marks from between the loss and the entry** say that nothing newer had been published, which is false. The entry clears them.

When two members go on without the third, the entry is proposed by whoever leads next, on the word of the member that was overridden. If that member crashes in the second
before the entry is committed, and the third then returns, no entry is written.
