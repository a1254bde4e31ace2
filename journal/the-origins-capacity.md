# The origin's capacity

**Problem.** [A host stops before its memory does](a-node-stops-before-its-memory.md), but the origin went on taking new ids. A shard's hosts fill together, so the shard refused after the bound unless someone acted on the warning.
The origin itself took ids until it was killed. No host's report may make it refuse, since one wrong host would then stop all training.

**The rule.** `origin.capacity` is a number of bytes: the values of all live rows of all tables and releases, without dense layers. It is the measure of `freshet plan --size`.
Each group has an even share. A leader whose group has reached that flags each publish, and [the ledger](../internal/publishing/ledger/capacity.go) then writes only the rows that exist. The answer gives each other row the version 0.

## Where to refuse

Only the last was built. The others were judged by reading the clients.

| option | verdict |
|---|---|
| Refuse the whole request before the log, as a guard does, and have the client send it again without the new ids | It needs no change to the log. But each refusal ends its call, so a window of 64 requests is sent about 32 times over, and old rows would hardly train. |
| Have the leader take the new ids out before the log | A retry would be cut differently, and fail as a reuse of its sequence. Nor has the leader applied the requests that are in flight, so it would refuse rows that they create. |
| Put the capacity in the catalog, and have each member count | The limit would be exact. But a member that replays over an image which ran ahead would count otherwise, and refuse other rows. |
| **The leader decides whether the group is full, and the ledger which rows are new** | Chosen. It is one flag in the entry, and the answer's list of unchanged rows carries the refusals. |

So the limit is soft. A group is measured every 50 ms, and whatever is taken meanwhile, or is in flight, passes it. With no capacity set, a request costs one more comparison.

**A retry is answered from a record** of the rows that its original refused. At first it was answered from the rows, which [was wrong](bugs/1000-refused-rows-reported-as-published.md) once they had been written again.

## Clients

- A request says `takes_refusals`. One that does not gets `INVALID_ARGUMENT` after its other rows are published, so no older or hand-written client drops a row in silence.
- Go and Python return a `CapacityError` with the ids. `freshet import` fails with it, and gives no receipt.
- A mirror keeps no copy of a refused row, since those would fill the memory that training needs. It notes the row as unpublished, and its sweep sends it again within 20 s to 5 minutes.
  It logs a warning each minute, `flush` and `close` raise, and a first publish gets no receipt until no row is refused. `behind` does not count refused rows.
- Rollbacks, salvages and the import of an export are exempt. So are dense tables, since every ranker needs its tower.

Status warns from 90% of a group's share. `freshet plan --write` gives the capacity for which the origin's machines have memory, between 1.25 and 4 times the model. With no setting there is no limit, so that old files keep working.

## Not done

- The capacity counts values, and not the 40 bytes or so that each row takes beside them. So it protects less where rows are very narrow.
- One table or model can use up all of it.
- The audit has no scenario with a capacity, though it [has been tried among faults](tries-against-the-origins-capacity.md). Throughput at the limit was not measured.
