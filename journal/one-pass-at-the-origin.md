# One pass at the origin

**The problem.** Applying, choosing, coding and saving rows were two fifths of a rounded row's CPU at the origin, and over half of an exact one's.
The three members wrote 1,584 bytes to disk for a row of 256.

**How it was measured.** `BenchmarkApply` in `internal/publishing/ledger` has a follower apply merged entries of rounded rows to 512 MB.
`BenchmarkOrigin` in `internal/feeding/feed` has a leader and a follower with four backlogs. Both ran on a busy virtual machine (EPYC, AVX-512), so only runs made side by side compare.

## Applying a row

| ns for a row, by the rows in a part | 500 | 50 | 10 | 50, with 4,096 terms |
|---|---|---|---|---|
| before, two runs | 615, 664 | 726, 791 | 1,549, 1,544 | 1,632 |
| only the newest term is checked, seals are made when shown, and a writer's record is changed in place | 692 | 735 | 1,469 | 830 |
| and one pass, with rolling prefetch | 453 | 523 | 1,023 | |

- **One pass.** Leaving a row alone, recording it for a rollback and writing it each searched for it. `exporter.commitSome` now finds and checks the old row once, and does all three.
- **Much of the time was copies of structs.** Go copies one with 16-byte moves. If its fields were just written 8 bytes at a time, that load must wait until every earlier store has reached the cache,
  and those stores were the row's own misses. `sharing.Log.Add`, `feed.Commit` and `backlog.Load` therefore set fields one by one.
- **A part took 13 allocations,** for its writer's record and an HMAC. It now takes under half of one.
- **Small parts are prefetched together** (`ledger/prefetch.go`). Parts of 10 rows went from 1,103 ns to 1,065 and 1,011, and parts of 25 from 905 to 819 and 743. That is near the noise. Parts of 50 gained nothing, and are left out.

### The checksums

A member still makes seven passes over a row: the log's, the entry's, the fingerprint, the write's own before and after, the old row's and the new row's. **The count did not fall,** though the write's two now use the store's CRC, at about a third of the time.

| option | why not |
|---|---|
| Check the entry's fingerprint again after the last copy, in place of a sum for each write | It saves one pass of about 10 ns. But the keys and pointers in the list of writes would be under no checksum, and every copy would have to stay locked until the end |
| Build each row as its finished record first (`store.Staged`), as a host does | It trades the store's pass for one more copy, needs memory for the whole of a publish, and needs a second path for dense layers |
| Drop the fingerprint or the entry's check | The first makes all members refuse alike, and the second shows that this member has the entry that they have |

The checks moved in three places. A spared write is now held to its checksum too. A publish checks only the newest term, the number of terms and the resumes, which are all that it reads; any other kind of entry,
each poll, each confirmation and each image still checks every term and key. And a seal's claim and tag are fixed when the version is issued, but its MAC is made when a relay is first shown it, with the key checked afterwards.

## Exact rows

A profile of a whole cluster put 13 of 27 µs in applying, notes, choosing and coding. It was flat, and most of it was not misses: `pool.follow`, the largest, was 15 calls of 15 ns for each row.

- A write walks its row's records once for all regions (`backlog.Found`), and not once for each region and again for each prefetch.
- A row that is sent leaves the backlog by its ticket, and is held to the store by its slot. It used to be searched for twice more in the backlog, and once more in the store.
  The search had a second job, to notice an entry that was not the row's. `checkSent` does that now.
- A follower removes a noted row after one search, and not two.
- The cohorts' rates have an array of their own, of 3 KB in place of 29.

None of these changes which row is sent when. In two profiles of a small cluster, one before and one after:

| µs a row | applying | followers' notes | choosing and coding | mean staleness, s |
|---|---|---|---|---|
| with one pass only | 5.16 | 1.41 | 5.96 | 26.66 |
| and these | 4.72 | 1.22 | 5.16 | 26.75 |

That is a ninth of those stages, and backlogs are still over a third of an exact row's cost. We saw no design that halves it without giving up each region's own order, or a follower's bases.

## Disk

Of the 1,584 bytes, 802 were log, 365 checkpoints and 417 history.

| option | bytes saved, as worked out | verdict |
|---|---|---|
| **Save in every fourth round, and not every second** | 180 | Chosen. It also halves the checkpoints' CPU |
| Every third round, with shorter heads for history's records | 130 | It misses 1,450, and needs a new format |
| History on two members | 139 | A reader wants two members to agree, so one lost disk would leave a rollback unchecked |
| Code history or checkpoints | up to 300, for rounded rows | About 0.4 µs for each row written, and little gain for exact rows |

Counters in `disk` gave these bytes for a row, in one run each of `cost --size 128MB --speed 60 --regions 1 --copies 2 --precision auto` with 130 s measured. Checkpoints are counted over whole cycles.

| | log | checkpoints | history | all |
|---|---|---|---|---|
| 14cd57cf | 832 | 388 | 418 | 1,637 |
| 5660b913 | 817 | 192 | 418 | 1,427 |

The log's 15 bytes are not from this work.

**What it costs.** A start replays up to four times the node's rows, where it replayed twice. That was not timed. The log takes as much room.
So a node does it only while it has twice its rows free beyond that, and few tombstones, whose memory waits for a checkpoint. Otherwise it does as [before](what-the-log-costs.md#half-as-many-checkpoints).
The log's files are all kept as spares meanwhile, or half of the log would go to fresh pages, which costs about what the checkpoints saved.

**We overlooked folders in memory.** Their free room is not the machine's. After 55 s of `cost --speed 24` on 128 GB, 23 GB were left, against the reference's 32, and the log could have taken 12 more.
Such a folder now keeps the long log only while memory is ample. So `cost` at its full size saves in every other round, as before.

Our first rule allowed one tombstone in 32 rows and no more. The simulations have a dozen rows, so they took the new path only now and then, and the test of rounds counted 26 saves against its limit of 25.
A thousand tombstones are no memory to speak of, so the rule now allows those too. The test's limits are unchanged.

## Against the reference

**The targets of 0.7 with `auto` and 0.85 with exact rows were not shown.** Six runs of `cost --speed 24` at full size were all cut off at 135 s, in their last checks: allow 200.
These runs have an eighth of that rate, on four busy cores: 256 MB, three partitions, no plain hosts, 27 s of warm-up and 20 measured. They include all other work since the reference.

| | b66370e3, µs a row | 85cfbe8b | ratio | mean staleness, s | memory over the model |
|---|---|---|---|---|---|
| exact | 23.7, 25.9 | 21.7, 23.2 | 0.92, 0.89 | 25.3, 26.5 to 24.6, 25.9 | 6.16, 6.24 to 6.12, 6.17 |
| `auto` | 15.8 | 14.9 | 0.95 | 0.033 to 0.025 | 5.34 to 5.45 |

Two more pairs do not compare. In one, the new code's run was cut off at 90 s, and the reference took 24.4 µs. In the other the reference never got to shared blocks, and took 27.7 against 14.8.

## Next

- Notes take 24 bytes for each row sent, a seventh of an exact row's log. One table for a run of rows, and versions as differences, would halve that. We estimate 0.15 µs.
- `nextInTurn` files about as many rows again as it sends, at about 0.5 µs a row. A longer `recheckWithin` would save some, and must be weighed against staleness.
- The encoder takes 0.9 µs for a rounded row, and no function of it has over 0.1. We left it alone.
- In the small cluster, most of what is left of a rounded row's cost is the kernel's: sockets, the lab's shaper and wake-ups.
