# Packed entries

**The problem.** A profile of three origin nodes at 369,000 rounded rows a second put about 3.5 of 12.5 µs a row in steps whose cost goes by an entry's length:
TLS and sockets, checksums, the log, garbage, and the checkpoints that the log's growth brings on. A rounded fp16 weight is a multiple of 2^-11 under a half, so 5 of its 16 bits say nothing.

| option | verdict |
|---|---|
| Code each row against the stored one before it is replicated | An earlier experiment cut the log to a fifth, but saved no CPU. It allows one entry in flight, cannot be replayed over a checkpoint, and failed under load |
| Drop the bit planes of the fp16 words that are all zero | Not built. Which low bits are zero depends on each weight's exponent, so by arithmetic it saves 2 bits |
| Have clients send integers | Not built. It would spare the leader's intake too, but changes the API and every client |
| **Store each 256 weights as integers of one width** | Chosen. It needs no other row, so the log still stands alone |

The whole entry is wrapped, and not each publish, so nothing that parses a publish has changed. Groups take no notice of rows, so narrow rows pack as well as wide ones.
A group with one weight off its grid, or with a negative zero, is stored as it was. Only tables that are rounded or have a `ttl` are tried.

`BenchmarkPacking` gives 55 ns to pack a row of 128 fp16 weights, and 35 to expand it, with AVX2 on a busy core. A row is packed once and expanded four times.

## Flipped bits

A packed entry carries the checksum of the entry for which it stands. The leader first makes the packed one's own checksum, and then expands it, and proposes it only if that gives the old checksum.
That fourth expansion buys a simple rule: a member that cannot expand an entry is itself at fault, and loads its checkpoint again. Without it, a member could not
tell the leader's flip, which all must refuse alike, from its own. Trying twice would not do either, since a stuck bit fails twice.

**What it costs.** Rounds of checkpoints go by the log's bytes, so a start replays up to 1.4 times as many rounded rows as before.
