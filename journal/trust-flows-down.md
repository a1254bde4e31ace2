# What a receiver can make its sender keep

## The problem

A `Subscribe` lists the receiver's tables, and the sender added each to its own copy in order to compare it. The relay then listed them to the origin, which
compared them with every region, and all saved them. One message with 65,531 names made a relay's checkpoint of an almost empty partition 1.08 MB,
and after a restart that relay was still not ready a minute later.

## Options

1. Compare the receiver's extra tables within the session only. That is bounded, but each name still costs a round of digests on a budgeted link.
2. Accept only names in the catalog. Then the list adds nothing, since every copy has those tables anyway.
3. **Ignore the list.** A copy takes on each table that its own sender compares, so it has every table with a change up to its frontier.

We chose 3, and a test showed what it missed. A receiver may be ahead of its sender, and have rows of a table that the sender gains only later. Those rows were
never compared, so the sender would code against the wrong base. The sender now keeps one bit, "the receiver had tables that I lack", and begins the session again when it gains a table.

Planted tables are empty, so an image leaves out the empty tables that the catalog does not list. Loading an earlier release's image skips all empty tables.

At first every image was loaded that way, and the catalog put back the real tables. That made deletes depend on a relay's saved catalog, which is only a cache.
With 300 seeds the simulation, whose nodes have no catalog, found the hole. A table's last tombstone was dropped, and the relay restarted without the table.
It then moved a host's frontier past the delete without comparing that table, and the host kept the deleted row.

## The other messages

We read every field that travels up or sideways. These could do harm:

| what | harm | now |
|---|---|---|
| `Frame.senders` | One relay that claimed 4 billion origin nodes left no budget on any link, so every region stopped. | Believed up to three times the node's own count. |
| `Differences` | A reply could name any ranges, so the stack of ranges to compare grew without end. | It must answer the oldest open `Digests`. |
| `Differences` | Rows that only the receiver has were remembered, and charged to the memory that all regions share. | Limited to the feed's part of that memory. |
| a frontier that never moves | The sender kept every tombstone above it. | Kept until old ones outnumber the rest of their key range. |
| `Hurry` | A host made its relay send one on each tick, across the budgeted link. | 100 in a target. |
| reports, offers, messages in a frame | Up to 2 MiB kept for each connection, and for 10 minutes for each host name. | Sizes and counts are limited. |
| names and addresses in a hello | Any number of connections from one certificate. | One for a relay, and 8,192 for all hosts. |

For tombstones we first thought of a time limit. But a first load of a large model legitimately stays at frontier zero for hours, and a hostile receiver would only subscribe again.

These were bounded already: `Reads` (known rows only, and clamped), `Question` (answered only to the origin), `Answer`, `Backing`, and a subscription's frontier,
marks and `preferred`, which touch only that region's feed.

## Not solved

Hosts that share a certificate cannot be told apart, so a thief can use up a relay's places for hosts. Evicting the oldest would let it cut off running hosts instead, which is worse.
