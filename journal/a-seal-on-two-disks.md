# A seal on two disks does not let a cold start spare a relay

**Problem.** A cold start [waits for every relay](a-resume-begins-an-era.md#every-relay-is-awaited). Among 192 relays one is likely to be dead after a loss of power, and every region then stops at the bound unless an operator resumes ([bug 1225](bugs/1225-one-dead-relay-holds-up-a-cold-start.md)).
The one idea left was to save each seal on two relays' disks before either takes its rows. Any one relay could then be spared.

**Outcome.** It was built in `2bc56f1f`, and removed in the next commit. It is safe only if a relay that finds no second disk stops taking rows, and Freshet promises that one relay keeps its shard served.

## What was built

A relay showed each seal from the origin to the relays that it was connected to. They saved their seals, and said what they had saved. The origin's frames waited for that word as well as for the relay's own save.
A cold start did without one absent relay after 10 s, in a cluster of more than two. It needed no new field in a frame or a file. `TestAColdStartOutlastsTheDeathOfOneRelayInFour` passed.

What a relay does without a second disk was a switch. The seeds are 120 of `TestNoBackupIsWitnessedThatLacksWhatARegionHasHad`, in which the origin goes back to old disks beside one or two dead relays.

| a relay without a second disk | seeds that went on by themselves, rightly | seeds that went on from a backup which lacked what a region had | other tests |
|---|---|---|---|
| waits for ever | 22 | 0 | A lone relay stops serving. Bug 630's test and `TestWhicheverRelayReturnsFirstIsFed` fail, since it is never fed. |
| goes on after 1 s | 19 | **7** | Bug 630 is back. The other relays served rows that were 40 to 49 s stale, with a bound of 6 s. |

## Its cost in staleness

This is the time from a publish's acknowledgement until a plain host found the row. The cluster had real processes, two regions of two relays, no mesh, links of 1 Gbps with no delay, and a target of 10 s.
Each run published 150 single rows. The runs alternated, on three cores of a busy machine with one disk.

| | median in three runs, ms | 90th percentile, ms | a row published 22 s after the sibling was killed |
|---|---|---|---|
| one disk | 6.7, 4.1, 3.8 | 31, 21, 26 | arrived in 3 ms |
| two disks, waiting for ever | 17.9, 16.6, 19.0 | 33, 33, 33 | had not arrived after 3 s |

So it costs about 13 ms, which is nothing beside a target of minutes. We did not measure throughput. It is the lone relay that decides.

## Why no evidence can help

We looked for a note, on some disk that a restore leaves alone, that a relay had gone on alone. Take two worlds with a relay D.

1. The origin loses power, and D dies.
2. At the same moment, every other relay is cut off from the origin and from D, and the origin's disks are copied. D is fed, and its hosts serve the new rows. Then D and those hosts stop, and the origin is restored.

In both, every other relay hears nothing from that moment on, and the origin starts on the same disks. Whatever D or the origin wrote in the second world is on a disk that is dead or was restored.
So a rule that goes on in the first world loses publishes in the second, unless D is not fed there. Nor can D be fed only when the others are dead: it cannot tell that from a cut.
It makes no difference if D had been dead for long, since it may have returned in the second world.

`TestARestoreBesideADeadRelayLooksLikeALossOfPower` plays both worlds. It checks that the log's version and the other relays' marks and seals are equal, that D's host served, and that the cold start waits.
It failed with both settings of the switch: D refused lookups with one, and the west served stale rows as fresh with the other.

## Options that were not built

| option | why not |
|---|---|
| The sibling notes that it has lost touch with D, and then D is awaited | A dead relay has always lost touch. Nothing is ever spared. |
| The log gives D leave to go alone, under a version that a relay of another shard or region must save | It covers a dead sibling, but not the second world. A relay that is suddenly the only one in reach would never be fed, and an operator's waiver of that was bug 630. |
| The same, but only where every region has several shards | This looks sound, and is the one to try if the promise may change. A relay would stall only while it is the last of the whole cluster in the origin's reach, when no region has the whole model anyway. It does nothing for small clusters. |
| D goes alone only after 10 minutes, and is spared if the origin is back sooner | Safety would rest on clocks, which can be frozen. |
| Spare D, and begin an era so that no host goes backward | That is a resume that nobody asked for. The publishes would be lost unseen. |

The third option is more work than what was built. Relays connect only to those that hold their own partitions, so the leave must go through the origin. Four more things were left unsolved here:

- A passed-on seal gives way to a lower one after a minute, so a second disk can forget.
- A relay that is added or removed may be the second disk, and be unknown to the log that is restored.
- The log must record since when the rule has held, and a change to fewer shards must itself be noted twice.
- It spares one relay. Where one of 192 is likely to be dead, two often are.

## Wrong guesses

- The first run of the random test found no loss with either setting. It watched the restored origin for 8 s, and the new rule spared a relay after 10. It now watches for 20 s.
- We expected staleness to be the cost that mattered.
