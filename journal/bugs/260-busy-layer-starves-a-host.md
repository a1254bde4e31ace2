# A busy layer keeps a host's rows past the bound

**Fixed.**

**Found by** a model that tested feeds.

**How it showed.** With a layer of 200 kB four times a second, the host got 55 to 115 s stale while its relays were at 1 s.

**Cause.** On a connection with no budget, layers got half of the bytes. The rows then fell off the block log, and went raw.
The layer also kept its connection full, so it took half of the host's network from the other relay, and had its own relay found stuck.

**Fix.** Forwarded blocks go first, and leave layers a sixteenth. A session that took over 250 ms to send a layer [rests](../../internal/feeding/feed/layer_rest.go) for seven times as long, unless the bound needs the next.
Layers are no backlog of rows. With only the first of these, the tester's script still reached 112 s. With all, it reached 37 s under a bound of 45, and nothing was refused.

**Test.** `TestALayerThatIsPublishedAtEveryStepLeavesAHostItsRows`. It used to tell the relay what the network carries, as a budget does. It now limits the host's card to the same rate, and tells nobody.
That alone passed without the fix, since the layer was a quarter of a turn. So the layer is three times as large, and without the fix the host refuses for 40 s of 48.
The old form still fails, and no cluster can be in its state: `socket.awaitTurn` gives every connection inside a site an unlimited rate. A finite one selects the division by deadlines, for which only feeds between sites report their rows' needs.

**Cost.** A layer that is slow to send and often published reaches hosts later, by a quarter of the target at most.

## It was not fixed

The tester's script failed in later runs: the host got 103 s stale. Its rows take about 85% of the host's network. Logging each partition's promised age and backlog showed four causes.
Each line is one or two runs with real programs, on busy cores, and has the changes above it. The bound is 45 s.

| change | the host's greatest age |
|---|---|
| none. One relay's partitions fell off a log of 13 s, and stayed raw | 103 s |
| the relays keep a minute of blocks | 37 s. Each socket held 400 to 550 KB that it had not sent, which is 6 s. A frontier waits for that three times: for a ping, a block and a receipt |
| [the kernel's queue follows the network's speed](../../internal/network/link/unsent.go) | **worse:** 42 s, and over 50 |
| a layer gets up to a fifth beside blocks, if its target needs that; and no second relay while rows pile up at both | 26 s and 31 s, and falling at the end |

The short queue uncovered the other two. A sixteenth of the blocks' bytes took 35 s for one layer, and the layer holds its partition's frontier. That share dated from when blocks fell off their log within seconds.
And BBR let one relay's connection drain while the other's starved. The host then took the starved partitions from both relays, and never stopped, since a session that has not caught up is never counted as failing.
We did not measure the last two apart, nor without the short queue.

A later run, after the relays' beats had been made longer, reached 28 s.

**Tests.** `TestNoRelayIsStuckForSlownessAfterRowsHavePiledUpAtTwoAtOnce` and `TestTheKernelHoldsAboutATenthOfASecondOnAnyNetwork`. The simulation has no sockets, and did not show the bug.
