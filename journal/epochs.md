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

The runs are under way.
