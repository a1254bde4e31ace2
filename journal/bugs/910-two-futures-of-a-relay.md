# Two futures of a relay gave different blocks the same name

**Fixed.** It was found by reasoning, and then shown by a test. It gave wrong answers: a host lacked rows below its frontier until the next audit.

**How it showed.** A relay's machine is saved with its memory while a frame from each of two senders waits in it. It applies X, and passes that to a host as position 8.
It is rolled back, and now applies Y as 8 and X as 9. The host resumes after 8, and is never sent Y.

**Cause.** A position was an epoch and an index, and a higher index was taken to have all that a lower one has. A new epoch began with each subscription, which a
rolled-back machine needs only once it has found its connections broken. If its sender is rolled back with it, they never break, and one sender is enough.

**The rule.** A position has a hash of all changes that led to it, and [names are compared only for equality](../../internal/feeding/fanout/doc.go). A block's digest is the upper half of its checksum,
which travels with it anyway, so a usual label still takes 3 bytes. The index and the hash have 32 bits each, so a position still takes 16. A gap's digest is a sum over the keys and versions that were written.
A copy that loses rows has no position until it next subscribes. Two futures can share a name by one chance in 2^32. With no rollback there is no such chance, since indexes are compared as well.

The order of indexes had two uses, and each needed something else:

| use | now |
|---|---|
| A receiver skipped a block that had come from another relay. | It remembers the hashes of each epoch's last 8,192 positions, in at most 32 KB. A block that it does not recognise is decoded, and at worst fails its run. |
| A sender spared a receiver the blocks that it had from a sibling. | It follows the chain back from the receiver's very position, and begins after the blocks that this proves. A host that is ahead of it, or whose blocks lie between others, is sent them and skips them. |

**What we did not build.** An epoch for each run of blocks from one sender fails when the sender is rolled back too, and two senders in turn would use up a host's eight epochs.
Trusting names only up to the last receipt fails since a sibling passes the same names on. A random number in each name needs 8 more bytes for each block, and a source that a snapshot does not repeat.

**Tests.** `TestAHostMissesNoBlockWhenItsRelayIsRolledBackWithFramesWaiting` failed first, with real blocks. In `fanout`'s simulation a rolled-back relay now goes on in its old epoch, which used to be
the planted bug "a new session begins no epoch". That is replaced by "a name does not depend on the rows that led to it", caught on 11 of 100 seeds. The model also fails if one name is ever given to two sets of rows.
The story `two_futures` has blocks and gaps. In `survivor_has_more` two blocks that were spared are now sent and skipped.
