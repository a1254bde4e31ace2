# A host's lookups are slow while it replays the log

**Fixed.** No answer was wrong.

    freshet-lab serve --parts latency --size 512MB

That pauses a host of two cores while a quarter of its rows change, and then times lookups until it has caught up.
`b66370e3` is sent raw rows, rests between them, and takes about 3 s. With the log a host replayed them in about 0.4 s, and its lookups waited meanwhile.

| p99 while catching up, ms | |
|---|---|
| `b66370e3` | 2.2 to 8.0, in four runs |
| `dbe9fe4c`, which has the log | 73 |
| with [a cheaper row](../what-a-host-spends.md) | 74, 106, 113, 136 |
| `e1fd4c2f`: a busy connection and its workers leave one core to lookups, for the first sixtieth of the target | 40, 114 |
| `f784f671`: that, and a host expects lookups after a gap of a second between frames | 53, 89 |
| `25072d5d`: the first, and a busy connection yields before each frame | 24, 76 |

The last three lines are from a machine that had other work, where the quiet p99 was 1.1 to 3.9 ms. All three changes were removed, since none comes near the reference.

## Cause

A host took replayed blocks for live ones, so it never rested. The replay then filled its connections' readers, and `Pacer.FallsBehind` gave it the core that is kept for lookups.
That is probably why the three changes above failed: each took a core from a pacer that had stopped keeping one.

## Fix

The relay [marks](../../internal/feeding/feed/replayed.go) a host's blocks as replayed, from one that has waited a second until the end of the log. The host treats those as it does any catch-up, and rests between them.
If its live rows are too much work for rests, it still leaves lookups one core. A replay that is not on course to end within the time that the log keeps blocks is not marked, and so takes all cores as before.

These are two rounds each with `--size 256MB --cores 4 --length 1s --writes 20000`, beside other work. The last line is a build in which `Pacer.Loaded` is always true.

| | p99 while catching up, ms | it lasted, s |
|---|---|---|
| before | 19, 56 | 0.3, 0.5 |
| marked blocks, with rests | 4.7, 1.6 | 1.3, 1.3 |
| the same, and no marks on a narrow connection | 1.4, 6.8 | 1.2, 1.2 |
| a host that cannot rest, and leaves one core | 6.1, 5.7 | 0.4, 0.3 |

The times are inferred from the number of lookups. At 512 MB on eight cores the old program had 99 and 165 ms. The new one's runs at that size were [lost to a time limit](../where-a-replay-spends-its-time.md#the-whole-case-in-turns).

**What failed.** Blocks were first marked on every connection. In `TestAFillEndsOnACardThatIsThinnerThanTheBlocks` the host's frontier then got 49 s old, against a limit of 48, though a mark is only two bytes.
A [narrow](../../internal/feeding/mux/narrow.go) connection paces the blocks by itself, so it now carries no marks.

**What it costs.** A lightly loaded host is stale for about three times as long after a pause, which is still less than with `b66370e3`.

**What is left.** A relay that serves takes all its blocks for live, on purpose, since its hosts wait for them. So does a host with a frame that has both kinds. No measurement had writes during the replay.

**Tests.** `TestAHostIsToldOfAReplayUntilItHasCaughtUp` in the simulation, `feed/replayed_test.go`, and `TestPacedWorkersLeaveLookupsACore`. Only the lab times the lookups.
