# A fill's tail, and where a shard's recoveries spent their time

## The problem

At 600,000 rows a second, `bench/shard faults` took 25 s to recover from the pause, 33 from a relay's return and 62 from the crash of all hosts. Nothing said why.
So a relay now counts how each session begins (`freshet_feeds_begun_total`), and logs each catch-up of over a second with its setbacks ([`course.go`](../internal/feeding/replica/course.go)).
One run with those lines and a profile answered most questions:

| fault | what we had guessed | what it was |
|---|---|---|
| 12 hosts pause | They fall off the log and compare, or both relays send them the whole tail. | All 228 sessions rejoined. The 77 core-seconds of replay had 4.5 spare cores. A host does subscribe to both relays, but only for one tick, and it skips the copies by name. Only a cheaper row could help. |
| all hosts crash | The images are slow to make. | Images took 47 of the relays' 420 core-seconds. Each fill also had a backlog, recorded on the path of the relay's own intake. The intake fell behind, fills yielded, and each then had to send nearly every row again. Some were overtaken and compared. |
| a relay returns | It has no position on its disk. | A position would be older than the log by the time that the disk is loaded. All 19 fills shared one connection for 26 s, each with a backlog of all its rows. |

## The options

| option | verdict |
|---|---|
| Forward the blocks, and have the receiver skip the rows that its image has not reached | Not built. It works only for bit planes, changes the protocol, needs a checksum on the image's place, and a relay's redo log could not replay such a block. |
| Cut those rows out of the block at the sender | Not built. It too works only for bit planes. It would save two thirds of the tail's bytes, and the tail is a small part of a fill. |
| **Read only the keys from the log, and send the present value of those that the fill has passed** | Chosen: [`tail.go`](../internal/feeding/feed/tail.go). It serves every format, and the receiver needs no change. |

A row whose version is above its block's ceiling has a later change, so it is sent only then. That merges changes with no memory.
A tail grows with the time that its fill takes, so a connection now carries four fills at a time, and the others wait with no tail at all.

The tail is sent as plain rows, and not as forwarded blocks under their names. It has values from later blocks, so a sibling that logged it under the old name would spare a host rows that the host lacks.

**What we got wrong.** We first let the tail go on until it fell a megabyte behind. On a thin card it never does: the further behind it is, the more rows it can skip, so it settles where it takes the whole card, and the image stops.
Three simulations failed. The tail now gives way to a backlog once it has had more bytes than the fill, so at worst the rows cross three times.

The log's keys had no checksum. A flipped one was not found, and its row was left out when a session stopped forwarding. They have a sum now.

No simulated world had a fill of more than one turn, so a tail that sent nothing passed 24 seeds of breaking sessions. `TestFaultsWhileLongFillsHaveTails` catches that on 9 of 24.

## What each change gained

One run in each line, on 32 AMD EPYC cores of which other work took about eight. No run had a wrong row. Figures are seconds.

| `faults` | rows a second | pause | death | return | crash |
|---|---|---|---|---|---|
| before | 700,000 | 21.6 | 2.6 | 41.1 | 61.7, given up |
| the tail, and four fills at a time | 700,000 | 18.9 | 1.5 | 18.3 | 25.2 |
| with the cheaper rows of hosts and relays too | 960,000 | 8.9 | 1.6 | 28.2 | 21.1 |
| `ca335b67`: a fill's buffers are used again, a survey keeps its keys, and further gains of hosts and relays | 960,000 | **6.5** | **1.1** | 15.5 | **12.3** |
| the targets; the aims | 960,000 | 10; 5 | 3; 1.5 | | 60; 20 |

In `large`, the third program had the crashed host ready after 12.1 s, and had caught up 3.6 s after the relay's death.
With `042093c9`, whose survey keeps its keys, that took 1.9 s, and rows stopped for **1.7 s** (target 3, aim 1.5). The crash again took **12.1 s** (target 14.9, aim 7.5), so reusing a fill's buffers gained nothing there.
Both runs were ended before their verdicts. `faults` has not been repeated since [the changes for four-core relays](back-to-the-log.md).

## Why the backlog for each host stays

In the last run of `faults`, all but 2 of the hosts' sessions after a fault recorded nothing: the pause and the relay's death rejoin the log, and the crash has a tail. So the backlog costs nothing where the log can serve. It is left for what the log cannot do:

| case | without it |
|---|---|
| A fill on a card that is thinner than the raw writes | With only the tail, `TestAFillEndsThoughItLastsFiveTimesTheSpanOfTheLog` and `TestAFillEndsOnACardThatIsThinnerThanTheBlocks` had not ended after 204 and 120 s. |
| Fills at a relay that is short of CPU | With only the tail, the host that had missed nothing refused (`TestARelayKeepsUpWhileItFillsItsHostsAndTheFillsEnd`). |
| A host that cannot carry the blocks ([bug 890](bugs/890-slow-host-lags-in-the-log.md)) | Skipping rows that change again would never send a hot row, so its frontier would stand still. A round needs the set of its rows, and that set is the backlog. |
| A comparison, dense layers, refills | The rows that they find are in no block. |

The backlog is the origin's too, so deleting it for hosts would remove only `bases.go` and `recode.go`, 250 lines. [Without those](a-position-in-the-relays-log.md#why-the-backlog-for-each-host-is-still-there), a paused host with little spare room is 42 s stale under a bound of 6.

## What is next

- A relay's return spends 9 s on its redo log, and then 16 s on a fill that is also compared, over one connection.
- One goroutine makes, encrypts and writes a connection's images, and that limits a single large host.
