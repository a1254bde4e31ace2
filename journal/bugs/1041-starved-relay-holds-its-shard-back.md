# A relay that is starved of CPU takes its shard past the bound

**Fixed in part.** The import now leaves a relay whose machine is robbed. A shard whose relays are both starved still falls behind by more than it need, and no test in CI shows that. No answer is wrong.

**How it showed.** In [`three-million-cut.yaml`](../../lab/machine/three-million-cut.yaml) on `042093c9`, a region came back from a cut of 120 s under a bound of 60. Each shard had 24 partitions, 770,000 rows a second, and two relays of five virtual cores.
All 12 nodes were ready 28 s after the cut had ended. Then the three nodes of one shard refused again, and for 3.7 s none of them was ready.

| seconds after the cut's end | |
|---|---|
| 39 to 60 | The sessions from relay 2 to its sibling and to the host go over to raw rows, nearly all because "the log was full". Those from relay 1 to relay 2 do too, most because the receiver lagged. |
| 59 to 118 | Relay 1 refuses. For at least the first 12 s, its frontier of one partition that relay 2 imports stands still at about the cut's end. |
| 77 to 83 | Relay 2 refuses. |
| 79 to 115 | The host refuses. |
| 61 to 118 | Relay 2's sessions catch up one after another, about one in 5 s on each connection. |
| 120 | The writes end. |

We first took the nodes to have recovered because the writes had ended. They recovered under the full load, just before that.

**Cause.** Relay 2's machine was starved, while it took in the cut's backlog and afterwards.

| | cores used | stolen | idle |
|---|---|---|---|
| relay 2, from 25 to 50 s | 1.4 | 64% | 7% |
| the region's seven other relays, then | 2.1 to 2.9 | 0 to 26% | 28 to 55% |
| the shard's host, then | 1.3 | 1% | 73% |
| relay 2, for the next 67 s | 2.7 | 31% | 14% |

No proof of freshness was missing: the rows were really late. Three things in Freshet made that worse.

1. **Sending starves before the intake does.** By status the region's frontier was at most 21 s old, while the host's was 89 s old. This is [what four-core relays showed](../back-to-the-log.md#what-is-next).
2. **Sessions return one at a time.** A connection [favours](../../internal/feeding/mux/catchup.go) one session, whichever is the first to say that it is behind, and each of the others gets a 32nd as many turns. Twelve partitions took a minute, which is the bound.
3. **The import stayed with the starved relay,** though its sibling was nearly half idle. Status never called it sick. The logs have signs of a move for only three of its 12 partitions. For two of those, the relays' sessions with the origin were ended over and over ("beginning a feed again, since another sender has changed rows").

**Fix.** Stolen time was not measured, so the relay looked only busy. [The rules that followed](../a-robbed-relay.md) mend the third point, and part of the first. The second remains.

**Tests.** `TestARobbedRelaysImportMovesOnceAndReturnsOnce` and `TestARelayThatLagsBehindItsSiblingDoesNotTakeItsImportBack` in the simulation, those of `health/theft_test.go`, and `TestImportedRowsLeaveACoreAndHoldUpNothingElse`.
