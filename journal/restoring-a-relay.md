# A restarted relay need not wait for its frontier

**Since removed:** see [bug 8](bugs/08-fast-restore.md). This entry is kept for what it tried.

## The problem

A relay could be restored in one way only: its frontier had to pass its start. On a full link that takes a whole target, or about 3 minutes
if it asks the origin to hurry, which holds back the region's hot rows. That did no harm while relays answered no lookups. Now two of a
shard's hosts are relays, so every roll and every crash took a serving copy away for minutes.

Most of that wait is for rows that were never sent to the region, and that nobody there can have served. What the relay needs is only what *was* sent.

| option | verdict |
|---|---|
| Trust a mark that a clean stop leaves on disk | Unsafe: an old disk has one too. |
| The sibling vouches for a relay that it saw stop | Unsafe: a life in between, which the sibling never saw, may have imported and served. Only the sender sees every life. |
| Acknowledge each row to the sibling before serving it | Rows merge in place, so it needs a second store, and a relay could not serve while its sibling is down. Not built. |
| Always hurry | It took 26 s of real time in the run below, and costs the region's mean. It stays as the fallback. |
| The leader's feed proves that the receiver holds all that it has sent | Built first. It proves nothing until the frontier has passed the start of that leadership. In `chaos` a leadership lasts about 3.5 model minutes, so it would hardly ever apply. |
| **The same, with a lease in the Raft log that carries the proof to the next leader** | Chosen: `feed/complete.go` and `exporter/lease.go`. |

The price is that a session with a region waits for one note to be committed before its first row, and that promise 2 now rests on notes
and on `SetLeading`, which had been hints. An origin without notes must keep one small record of its own for each change of session.
It is switched off in a mesh, where no one sender knows all that a region was sent.

## What it gained

One run each, at 32 MB and speed 10, on 8 cores.

| | before | after |
|---|---|---|
| `restart-behind-relay`, two regions: the relay is ready after (real seconds) | 25.7 | 5.8 |
| the same: `ready_after_s`, in model seconds after the host's restart | 227 | 22 |
| `relay-failover`, two regions: `ready_after_s` | 295 | 76 |
| `chaos`, two regions, 50 minutes: `late_share` (39.7% at `5d53c00`) | 32.8% | 31.4% and 33.2% |

## What it did not gain, and why

We expected it to bring `chaos` to its target. A build that logged each copy's state twice a second showed otherwise.

- Early in a run, copies that are fresh but not restored are most of what is not ready. But with a fault every 1.5 real seconds, a change of importer
  often falls beside a change of leader. The lease is then lost for some partition, and a node needs all twelve of its own.
- From about the middle of a run, whole regions are past the bound. The links have no slack, and groups are without a leader or are comparing for much
  of the time. With four regions, copies were past the bound or empty for 35% of their time, and fresh but not restored for 13%. No rule for restoring helps that.

So `chaos` misses its target, and with four regions it was worse than before. These are single runs of 50 minutes at 32 MB, with one seed. The seed draws other
faults for another set of nodes, so only the first two rows had the same ones. In the four runs for which we looked, links stood idle for 35 to 38% of the time.

| four regions | `late_share` |
|---|---|
| `5d53c00` | 17% |
| now, with dedicated relays | 23% |
| relays that serve, before this change; after it | 48%; 47% |
| the same, with the origin always hurrying (not kept) | 42% |

We do not know how much of the difference is the draw, the layout or the code.

## How it is checked

The simulation holds each restored copy to more than the promise: it must have all that *any* relay of its region had held before its start. 1,500 seeds pass.
Checking only what a node had served itself caught three of nine planted bugs, and this check catches four. The scenario `deposed_leader` catches two more.
Three survive: no fence for a spilled row, none for a promised frontier, and no test that the origin's mark is later than the relay's start.
We believe that other rules cover the last two nearly always, and have kept all three.

A second reader, who was asked to break it, found five holes that those seeds had not. Each has a test that failed first, and each fix falls back to the slow way.

| hole | fix |
|---|---|
| A `Gone` leaves a tombstone at the origin's frontier, far above the relay's. The relay answered "not found" at 4, lost its disk, and was told complete at 2. | A `Gone` raises the fence and waits for the lease. A renewal that finds such a tombstone keeps the fence. |
| While a link was being added, in the documented order, a leader with the new file fed any relay and went on naming the old lease. | Such a member keeps no lease. |
| That leader, or one of an earlier release, could feed a relay and die before its first note. | A lease ends with a term that never named it. Raft's own first entry marks a term, since old releases write no other. |
| A backup's log brought back a lease that had ended. | No lease is taken from a log that is being replayed. |
| A row that a renewal's comparison had spilled was taken back before the first `Progress` looked for spilled rows. | Whatever raises the fence also cancels the renewal. |

Random faults with one such leader did not find the second in 100 seeds, so it has a scripted story. Writing that showed that the simulation's cut from a site to one node had never blocked anything.

A sixth hole was at first left to the operator: a relay that was given a link to another region before the origin knew of it could import rows that no proof covered.

| option | verdict |
|---|---|
| Document the order of restarts | What we had. A slip of the hand could break promise 2. |
| Switch the proof off | Safe, but gives up all of the gain above. |
| Record direct regions in the catalog, and let them go both ways | Becoming direct needs the word of every relay, even a dead one, that it has stopped importing. Not built. |
| **Record them, and let a region only leave that state** | Chosen: `catalog/direct.go`. A catalog of any age that lets neighbours feed a region is right. |

We expected to make leaders stop proving. But the catalog already travels ahead of every Progress, so the relay discards the proof, and the origin's feeds are unchanged.
The price is that the regions of an upgraded cluster never get the fast restore. Two cases still rest on the files: a relay of an earlier release ignores the record,
and an origin that is restored from a backup older than a region's first link takes that region to be direct, until most of its files have the link.

An absent row is answered with the frontier as its version. We nearly missed that the frontier itself must not go backward either.
