# Tries against the core, with full nodes and full links

A model that had not written the code tested the origin, relays and hosts at `102c2244`, as separate processes. It found no lost row and no wrong answer. It found two bugs, in which the pacer keeps a full region from the deletes that would free it.

## The record

The rig of the earlier checks records what clients send and get back, and checks that against each promise. It gained full nodes, and links that stay narrow. A node is made full by showing it a made-up `memory.stat`, so the rig checks answers, and not kills.

One run can mix writers that share rows, killed trainers, slow followers, hosts far behind, full nodes, mass deletes, expired tombstones, releases, rollbacks and rescues. Nodes are also killed, paused, cut off, and started on old, empty or damaged disks.

| in 23 runs | count |
|---|---|
| rows acknowledged, and looked up | 16 million, and 181 million |
| faults | 1,141, of which 374 were full memory, and 146 killed trainers |
| put-backs seen | 85,658 |
| rescues, rollbacks, promotions | 9, 61, 19 |
| windows of 10 s on a link | 257,401, of which 1,327 were over 90% full, and none over its budget |

The checker caught all 29 sorts of planted entry. It also caught a build in which a session for deletes alone moves the frontier, within 30 s of faults.

Twenty runs passed. Three failed through the rig, which was mended:

| alarm | cause |
|---|---|
| A rollback never ended. | It rightly asked for `--trust-one-copy`, after an empty disk and a drain. The rig's operator did not listen. |
| A relay did not converge. | The check wanted an answer within 3 s, from readers that asked every 4. No answer was stale. |
| Three rows had a value that "nobody published" at that version. | Each was a put-back that was first seen under a resume's version. In each, the two calls overlapped, and the loser had landed second. |

The last two were judged from their records. Their seeds then passed, but a seed does not fix the timing. Two more runs were abandoned, because the rig's own mounts kept a failed disk from being mounted again.

## The two bugs

Both were shown under limits of 150 MB that the kernel enforced, with 80,000 rows of 1 kB.

**2000: a region whose relays are full stops every `ttl`.** Expiry is paced, and the pacer grants nothing while a region in service is near the bound. A full region is heard, so it never counts as out of service, and it cannot catch up without those deletes. No row expired in 2 of 2 runs, not even in a healthy second region. With room, with only a host full, or with the rows deleted by a publisher, all was well within 6 s.

**2001: a rollback that would free a full region does not end.** The pacer takes a late region's rate to be what its link is using, and a full region's link is idle. In 3 of 3 runs, with bounds of 15 and 60 s, under 70 rows were restored, while the writers stayed stopped. It took 4 s with room, when begun at once, or beside a healthy region. Under the default bound, begun 30 s late beside a healthy region, it took 41 s.

## What held under real limits

Each was run once.

- Deletes freed two full relays within 5 s: also three, one whose sibling was dead, and two that had restarted. So did a dropped table. Under the default target it took 44 s.
- A cold start and a drain both ended beside full relays.
- Three full origin nodes of 300 MB went through a pause of 45 s, an empty folder, refilled relays, an export, an audit, a cold start and a rollback. None was killed, and no publish of an existing row failed.
- `freshet verify` beside a full host ended after 21 s, and called that audit incomplete.

## Leads that were not tried

- An import with `--others delete` of a smaller model goes through the same pacer as bug 2000.
- So does any load while a region is heard but not fed, as when its relays' disks hang, or a dense layer does not fit.
- A full node's ways out were not tried in a region with several shards, or in a mesh.
- The wait between elections that find no leader now doubles up to a quarter of an hour. A member that restarts forgets its count, so it might run up the others'.
