# Packed entries

**The problem.** A [profile](every-microsecond-at-the-origin.md) of three origin nodes put about 3.5 of a rounded row's 12.5 µs in steps whose cost goes by an entry's length:
TLS and sockets, checksums, the log, garbage, and the checkpoints that the log's growth brings on. In the reference workload a weight is a multiple of 2^-11 under a half, so 5 of its 16 bits say nothing.

| option | verdict |
|---|---|
| Code each row against the stored one before it is replicated | An earlier experiment cut the log to a fifth, but saved no CPU. It allows one entry in flight, cannot be replayed over a checkpoint, and failed under load |
| Drop the bit planes of the fp16 words that are all zero | Not built. Which low bits are zero depends on each weight's exponent, so by arithmetic it saves 2 bits |
| Have clients send integers | Not built. It would spare the leader's intake too, but changes the API and every client |
| **Store each 256 weights as integers of one width** | Chosen. It needs no other row, so the log still stands alone |

Groups take no notice of rows, so narrow rows pack as well as wide ones. A group with one weight off its grid, or with a negative zero, is stored as it was.
Only tables that are rounded or have a `ttl` are tried. An exact table with a `ttl` pays for a try that fails.

## Two forms

**The first wrapped a whole entry** (6579c9b0), as a kind of its own with the number 28, so that nothing which parses a publish had to change. No release has written that kind.
Alone, its steps took 55 ns to pack a row and 35 to expand it, so we expected 0.2 µs in all. **In a cluster they took 0.55 to 0.59,** which was most of the gain.
It read cold memory on the one goroutine that proposes, expanded up to a megabyte at a time, and needed a checksum of its own.

**The second is a flag of the publish** (e7976860). The stream's reader packs the values while they are in its cache, a member expands one part at a time, and the fingerprint
that every publish has already is the check. Lanes of 16 bits in place of 32, and one pass to fp16, took expanding from 35 ns to 24.
In a later profile of slower machines, all packing and expanding was 0.5 of 27.8 µs a row.

## Flipped bits

The leader first makes the entry's checksum, and then expands what is under it, and holds that to the request and to the fingerprint.
That fourth expansion buys a simple rule: a member whose expansion lacks the fingerprint is itself at fault, and loads its checkpoint again. Without it, a member could not
tell the leader's flip, which all must refuse alike, from its own. Trying twice would not do either, since a stuck bit fails twice.

## What it costs

Rounds of checkpoints go by the log's bytes, so a start replays more rounded rows than before: about 1.4 times as many in the reference workload. That was not timed.
Rows of zeros would have packed to a sixteenth, and every limit on a log's bytes would then have allowed sixteen times the work. So no group is packed to less than a quarter.
The intake's memory is still charged for the values as they were published.
