# A copy is named by release and partition

The id has since come to name a [model](several-models.md), and releases are tables within a copy.

## The problem

A node held one copy of a partition, so `partition.ID` named both the place and the copy. To hold two training runs of a model side by side,
each needs its own rows, frontier, sessions and checkpoint, on the same groups, shards and routes. That changes the signatures of
`replica`, `exporter`, `serving`, `ledger` and `checkpoint`, which a rebuild of the feed's hot path also touches. So the id was widened first, by itself, with no change of behaviour.

## Options

Only the first was built.

| option | for | against |
|---|---|---|
| **A struct, `partition.CopyID{Release, Partition}`** | The compiler finds each use. | Calls are longer: `node.Copy(partition.FirstRelease.Copy(0))`. About 80 test files changed. |
| More partition numbers, such as `release*count + p` | No signature changes. | Groups are `p % groups` and shards are spans of numbers. Each forgotten place would compile, and be wrong. |
| A distinct integer, with the release in its high bits | Tests' `Copy(0)` still compiles. | So do `uint32(c.ID)` and `list[id]`, which would drop the release or index with it. |

## What names what

- A `CopyID` names a node's copy, a message, a mux stream, an entry of an offer, a ledger's copy, a checkpoint, a refusal and a copy's status.
  `Reader.Lookup` and `View.Read` take the release once for all their keys.
- Placement, routes, groups, the splitting of batches, a link's workers and its allowances go by `partition.ID`.
- Release 0 is left out everywhere: it takes no byte of a message, and file names, labels and the keys of the file `known` are as they were.
  That file is JSON, whose keys cannot be structs, so `CopyID` has a text form. The compiler would not have found that use.
- A message of another release is one for a copy that the node does not hold. A subscription is ended under the id that it named, and anything else is ignored.
  With the checks of the release taken out, five of the new tests fail.

## What still has room for one release

Search for `partition.FirstRelease`. `replica.Node.slot` and `Ledger.copyOf` index slices, and `Node.Hold` panics for another release.
Three formats name only a partition, and need a field when there is a second release: `wire.Offer`, the log's entries of notes and publishes, and status reports.
`mux.Stream.Copy` is set, and nothing reads it until turns depend on the release.

## Cost

No map is on a row's path. A lookup gains one comparison for each partition that it touches, and a commit at most one for each row.
These are the CPU times of throwaway benchmarks, 31 alternating runs of each side, on a machine so busy that the spread is far above the difference.

| ns for a row: median (least to most) | before | after |
|---|---|---|
| `Reader.Lookup` of 128 rows in 64 partitions | 219 (144 to 258) | 221 (144 to 240) |
| `PublishEntry` and `Ledger.Apply` of 1,000 rows | 412 (266 to 468) | 413 (272 to 462) |

No test was replaced or deleted. Existing tests changed only in how they spell an id, and no scenario transcript or stored folder changed.
