# A node stops before its memory does

**Problem.** A trainer kept adding ids. Status said "All is well." at 199 of 200 MB. Both hosts of the shard were then killed within 1.5 s, and again at each refill. Only feeds, releases and paced loads heeded spare memory.

## The rule

A copy whose rows grow while memory is short ends its sessions, and begins none until the shortage is over. To everyone else that is a cut, which the protocol already survives:
the frontier stands still, the copy serves until the bound, and a relay that does not import loses the job to its sibling. The protocol is unchanged.

| option | verdict |
|---|---|
| Drop the rows that do not fit, and go on | The frontier could not move anyway, or "not found" would be a wrong answer |
| Have hosts' reports make the origin refuse | One wrong or stolen host would stop all training |
| Stop the whole node whenever memory is short | A neighbour that fills the machine would take down a host whose rows do not grow |
| Measure on a timer only | A fill at 1 GB/s passes a small margin between two ticks |
| **Stop each copy at its first growth while short, and let growth bring the next measurement on** | Chosen |

Memory is measured again once rows have taken a quarter of the room, so filling 145 GB takes under 50 readings. A message that grows nothing costs two reads of a counter.
The margin is 3% and 32 MB of the container's limit, or of the machine. A fixed cap of 2 GB was considered, but page tables alone take that at 1 TB. It lies above the 10% that feeds leave, so that a backlog does not stop a large relay.
A shortage ends only with a quarter of the margin to spare, or each collection of garbage would end it, and each new session costs a comparison.

A relay's refill from a host is cut short by the same rule. Loading a checkpoint or [its log](bugs/880-replay-past-the-memory-limit.md) waits, and a stop meanwhile leaves the file alone: any other error from a load has it discarded as damaged.

Under a limit of 200 MB a host peaked at 160 MB, and under 250 MB a relay at 211 MB, while its sibling fed the host. Each caught up once its limit was raised.

## The warning

The time left is the room over the rows' growth in the last 10 minutes. A node warns under 6 hours, or with room for under a twentieth more rows, which gives slow growth days of notice.
It does not warn while its rows could double. A share of the limit was the first idea, but on a shared machine that is the neighbours' doing, and every first load would have warned.

## The memory of deleted rows

A slab kept its peak. With 90% of one table deleted and as many rows put into another, a host grew from 264 to 453 MB.

| option | verdict |
|---|---|
| Return the pages that have only free slots | Worked out, not built: scattered deletes of 90% empty 60% of the pages at 1 KB a row, and 19% at 276 bytes |
| One slab for all tables of a width | Slots are dense for each table, and index much else |
| **Move the last rows into the free slots, and cut the slab's end off** | Chosen |

The same host now falls from 262 to 67 MB after the deletes. A step moves at most 1 MB under the lock, once an eighth of a table's slots are free. It begins only after the tombstones have gone, two bounds after the deletes.
Relays and origin nodes [do the same](bugs/800-deleted-rows-keep-their-memory.md). The index keeps its peak everywhere, at 10 bytes a row.

## A disk with room for one save

A host keeps the file of its last stop until it is out of date. A second stop before then needed room for both, which with one partition a host is twice what the manual asks for.
The old file now gives way if the disk has less room than the rows take. It does not on a relay, nor if the rows may be their last copy. A kill between the two costs a fill.

## Not done

- The origin has [a capacity](the-origins-capacity.md) only if its configuration gives one.
- Deletes do not reach a full copy, since they share a session with the new ids. [Drops do](bugs/881-full-copy-hears-of-no-drop.md). [Later, deletes did too](a-delete-frees-memory.md).
- The limit was a made-up `memory.high` in every test. No test had a kernel enforce it, or a machine run out.
