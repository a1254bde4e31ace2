# Epochs

**The problem.** With 432 trainers that each publish once a second, a round that never waits made 3,590 entries a second of 3,456 parts. An entry costs about 190 µs
with its Raft messages, syncs and link frame, so more trainers and more nodes made a row dearer. A request also searched all tables four times, took six locks of the whole node, and was allocated four times over on its way to the log.

## When to wait

| rule | verdict |
|---|---|
| Always wait 50 ms | An experiment did so, and saved 3.0 of 19.7 µs a row; 20 ms saved 1.3. But a trainer that waits for each answer would make 20 publishes a second |
| Wait once rounds come fast | Not built. One such trainer makes a thousand rounds a second, would be slowed to twenty, and the node would be quiet again |
| Wait in proportion to what the last epoch gathered | Not built. With steady arrivals the length decays to nothing or grows to its limit, and 432 messages a second are on the wrong side |
| **Wait 0.2 ms for each trainer heard from lately, from 1.5 to 48 ms** | Chosen. Fewer than 8 never wait. Any number that wait for their answers can still send 5,000 messages a second |

Lengths are 48 ms halved, and end at their multiples on the agreed clock. So a batch waits for one moment, half an epoch on average, and not for the last of 24 nodes' moments.
A queue of 1 MB ends the epoch. So does a request that would expire within two epochs, or that holds up a stream of `PublishToGroup`.

A request is judged for [overtaking](late-writes.md) as it enters its queue, and the queue keeps the order. So the wait widens no window, and the 3 s for which a second copy is expected cover it.

**One sync on the followers.** A follower took each frame to Raft as soon as the next had not wholly arrived, so twelve entries of 300 KB made up to twelve syncs.
A frame now says whether the next was sent with it, up to 8 MB.

## From gRPC to the log

| before | now |
|---|---|
| gRPC's pool cleared 1 MB for any message over 32 KB, and protobuf copied the values out of it | One copy into a buffer that is not cleared. The values stay there |
| A new buffer for each entry, and for each merged one | Both are used again. Only Raft's own copy is allocated |
| A goroutine and a timer for each message | The stream's reader checks it. Only a request that must wait gets a goroutine |
| Four searches of the tables for each request, under the configuration's lock | One view for each message, with a map |
| Three semaphores of the node for each request | Atomic counters, with a lock only while somebody waits |
| The table's lock for each request, to sample its scale | One try of that lock in 512 rows, after each second's free samples |
| The writers' and the traffic's locks for each request | Once for each message of answers |

The experiment's ring of buffers doubled the memory, and was reused unchecked. Here a buffer has one owner, and each copy is under a new checksum before the last is let go.
The experiment also hid the entry from Raft, to spare its copy. That copy is what lets the other three buffers be reused, so it stays, and `TestRaftCopiesWhatIsProposed` watches it.

**The cost.** One stream's requests are now checked on one core, where those over 32 KB had a goroutine each.

## Measured

One run each, on six cores of a busy virtual machine, with no violation: `freshet-lab run crowd --size 256MB --trainers 240 --shards 1 --warm-up '8s real' --measure '14s real'`,
without `warm_memory`. That is 98,000 rows a second, in parts of about 11 rows, which favours epochs more than the full `crowd` does.

| | origin, µs a row | relays | publish p99, ms | origin's memory over the model | total error |
|---|---|---|---|---|---|
| `6e145112` | 31.4 | 5.1 | 80 | 9.2 | 4.2e-6 |
| `83365a0f`, which adds only this | 19.1 | 3.8 | 70 | 9.4 | 8.4e-6 |

The error doubles because the lab's speed of 100 makes an epoch last 4.8 model seconds. The changes were not measured one by one.
Reading, decoding and checking messages is now 9% of the origin's CPU. Applying is 23%, the link's sender 15%, receiving from Raft 8% and the scheduler 7%.

**The full `crowd` has no figure yet.** On a new machine of 32 cores, with `warm_memory` cut from 20 to 6 to save time, four runs were stopped by a time limit of 70 to 100 s during their last checks,
and before they had printed one: two of this code with 432 trainers, one with 1,024, and one of the reference. This code had the publishers' queues too. In all four the cores were 87 to 90% busy.
That may be the [collapse on new memory](benchmarks-in-the-targets-shape.md#a-new-machines-memory), in which case epochs do not end it. [Bug 840](bugs/840-overload-on-shared-cores.md) has the profile of a smaller one.

**Nor has `IntakeOpen` in the full shape.** Two runs there gave no output within 55 s, which included starting 312 nodes.
With 512 trainers, 12 nodes and 48 groups on six busy cores, all opened in 8.3 and 8.9 s, and no leader was lost. That shape was not run before the change.
It took 4.7 ms on the origin and 2.9 ms in the trainer for each pair of a trainer and a node. In the full shape that would be 190 core-seconds, or about 9 s of the 20 cores that idling leaves.
The origin's profile is flat: handshakes 12%, Raft's messages 14%, gRPC's writer 7% and applying 5%.

## Next

- Have a link's sender wait a few milliseconds for the rest of an epoch's groups. Its writes are 5% of the origin's CPU.
- Followers still allocate and clear each frame that they receive.
- Openings that wait for group 0 take no turns, and only their bytes are limited.
