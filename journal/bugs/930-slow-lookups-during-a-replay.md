# A host's lookups are slow while it replays the log

**Open.** No answer is wrong, and no test in CI shows it.

    freshet-lab serve --parts latency --size 512MB

That pauses a host of two cores while a quarter of its rows change, and then times lookups until it has caught up.
`b66370e3` is sent raw rows, rests between them, and takes about 3 s. A host now replays the relay's log in about 0.4 s, and its lookups wait meanwhile.

| p99 while catching up, ms | |
|---|---|
| `b66370e3` | 2.2 to 8.0, in four runs |
| `dbe9fe4c`, which has the log | 73 |
| with [a cheaper row](../what-a-host-spends.md) | 74, 106, 113, 136 |
| `e1fd4c2f`: a busy connection and its workers leave one core to lookups, for the first sixtieth of the target | 40, 114 |
| `f784f671`: that, and a host expects lookups after a gap of a second between frames | 53, 89 |
| `25072d5d`: the first, and a busy connection yields before each frame | 24, 76 |

The last three lines are from a machine that had other work, where the quiet p99 was 1.1 to 3.9 ms. All three changes were removed, since none comes near the reference.

## What is known

Read from the code: `mux.Conn.ReceivedBulk` takes forwarded blocks for live rows, so a replay never rests. It also makes its connection busy, and a busy connection takes no core from the pacer (`link/session.go`).
So the connections to two relays can take both cores, and Go then looks at the network only every 10 ms. The first change ends that, and the lookups were still slow. The rest of the cause is not known.

A host that wakes a thread only for the first frame of a burst may have added to it. The runs cannot tell.

## Next

Take an execution trace of the host during the replay, on quiet cores. Then try telling a replay from live blocks, by the age of the frontier, and resting in it as a catch-up of raw rows does.
That must not slow `bench/shard faults`, whose hosts answer lookups too. A relay that serves probably has the same fault.
