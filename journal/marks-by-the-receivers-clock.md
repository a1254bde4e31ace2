# Marks are dated by each receiver's clock

## The problem

An origin node compared its boot clock only with its members'. If all of them were frozen together, or the one that ran on was out of reach, its old marks looked young.
A region with a backlog then [served rows that were past the bound](bugs/130-frozen-origin-node.md): in the simulation, 13 to 17 s stale under a bound of 6 s.
The fault model called that unavoidable, since a relay that lied about its clock would stop other regions. That holds only if a relay's word changes the marks of all.

## Options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| A relay measures the time that an origin node has lost, and ages what that node sends | A relay that has restarted has no earlier reading. It would take young marks, and pass them to hosts that ran on. |
| A relay takes no mark from before it first read that sender's clock | Sound, but every restart then loses the marks that date a backlog, and the deadlines that follow from them. |
| The origin keeps a `freeze.Members` for each region, with its relays as members | It does nothing for hosts whose relays were frozen with the origin. |
| **Every sender compares each receiver's clock with its own, and ages the earlier marks for that receiver alone** | Chosen: `freeze.Receivers`. The process that was frozen is the one that has both the old marks and the old readings. It is the same at every hop, and a liar harms only itself and those that it feeds. |

The rule replaces the suspicion that a relay held against a receiver's wall clock. That ended with the origin's next mark, which is just what a frozen origin gets wrong.

## False freezes

A process that has been read before is compared by its boot clock, as a range, so neither a delay nor a step of a wall clock shows a loss.
A new process has only its wall clock. If that has jumped since the last process of its name, or a new name's is ahead of the sender's, the difference counts as lost, and nothing takes that back.
That is cheap, because a receiver keeps the marks that it has, and later marks are not touched. It loses only the marks of the time in which it was not connected, from that one sender.
A node that has just started must catch up with its start anyway.

Two things would count a freeze twice. A sender that finds out itself takes that time off each receiver's loss. And a receiver's boot clock is not followed back, since it adds its own lost time once it knows of it.
It now tells all of that time (`other_lost_us`), which cannot go round a ring, because a receiver's word corrects no node.

## What stays

- An origin node still holds its marks back on a new connection until its members have answered. We meant to delete that, but it alone guards a region that was frozen with that node.
- A node that serves may be frozen with the origin and with every sender between them. A caller's wall clock then shows a jump, and the origin's next mark passes it for a step.
  To believe the caller would refuse every ranker with a wrong clock for as long as a backlog lasts, on each new connection. To believe a host would let a stolen one stop its region.
  `TestANodeThatWasFrozenWithTheOriginAndAllItsSendersServesNoOldRows` was expected to fail. We had expected that case to pass, and it did only for the hosts.
  A model that checked this found it to be a choice, and no proof. A new caller's right clock does look just like one that is fast, but refusing both would be safe.
  And a caller that ran on has a boot clock, which no step moves. It could carry the node's last reading forward, as a publisher does for its expiry, and show the loss to the node for its own answers alone. That is not built: [the node now refuses both](proofs-by-the-callers-clock.md).
- An expiry is on the leader's boot clock, so it does not pass while all members are frozen. No receiver's clock is in that path.

## Cost

One lock and one lookup in a map for each ping and each `Progress`, and about 100 bytes for each receiver's name. Neither was measured. No lookup or row takes that path.
