# Overload costs lookups, not the host

**The problem.** In [a rehearsal](separate-machines.md), a host behind a slow network grew by 70 MB a second until its relays dropped it.
gRPC ends a handler as soon as its answer is queued, so nothing in the host knew how much was waiting. `freshet-lab serve --parts overload`
reproduces the growth, on a shard of 256 MB. It does not reproduce the relays' dropping the host.

| | memory, with fast and slow clients | lookups answered | worst wait for a publish, with fast clients |
|---|---|---|---|
| No limit (71ad8a8) | 4.8, 5.1 GB | 4,937, 230 | 1.9 s |
| 256 calls for each connection (f701af2) | 3.4, 3.7 GB | 4,431, 230 | 2.2 s |
| **Count the answers' bytes, and the wait for a core (145fa3d)** | 0.76, 0.70 GB | 5,702, 309 | 0.4 s |

A limit on calls was our first remedy. It is no limit on bytes, since an answer may have 64 MB, and it grows with the clients.

- **Bytes.** An answer's buffer is counted from before its rows are read until gRPC puts it back. With one limit for all, one stalled client would
  take everything. So a client gets more only while it holds less than is still free, as a switch shares its buffer among ports.
- **Cores.** A limit on running handlers would do nothing, since they run to their end and the queue is in Go's scheduler, where the feeds wait too.
  So a call is stamped on arrival, and refused if too much was read before its turn. The stamp is a count of rows and not a time, or a machine that stalls would refuse all that it had.

**What went wrong.** When a connection breaks, gRPC drops its buffers without putting them back, so a cleanup repays them when they are collected.
The test then showed room that never came back, probably because idle workers keep their last connection alive: it does come back once they have had new calls.
A host that refuses makes little garbage, so it now asks for a collection, at most once a second.

**What it costs.** Nothing that we could measure: 2.68 to 2.95 times Redis with it, and 2.69 to 2.74 just afterwards without.
Eight slow clients took nearly all the room, and a ninth then once waited 1.6 s, where it had waited 0.35.

**The origin.** Publishes were already bounded in calls and bytes, and their answers are tiny. `Read` was not bounded, and now is while it gathers an answer.
Answers to `Read` that wait for the network are still not counted.
