# Several models

## The problem

All releases shared one frontier, and so one bound. Two teams, or two arms of an A/B test that both train, could stop each other:
one that published more than the links carried made every host refuse every table.

## Where a model's rows live

Only the first was built.

| option | for | against |
|---|---|---|
| **Copies of its own, on the same groups and connections** | The frontier, the feeds, repair, checkpoints and the check on each lookup are already for one copy. | Offers, images, notes and reports named only a partition. Every entry advances every model's copies, and each copy sends its own Progress. |
| A frontier for each table | No new copies. | It rewrites the comparison and the proofs of a restart. |
| A `replica.Node` for each model, with connections of its own | No classes in the mux, and the limiter already weighs connections. | Shares of the links, seals, claims and health all belong to a connection, and would be doubled. |
| A cluster for each model | Works already. | No share is passed on, and there are twice the processes. |

## Names

- **A model's first release has the model's name,** as `base` already had. So `items@ads` needed no new syntax, and publishers, imports, exports, drops and checksums tell models apart unchanged.
  The price is that release names are shared: two models cannot both have a `v2`. `ads/items@v2` would have allowed that, but a slash does not do in an export's file names.
- **A copy names its model by name, not by number.** The id had been widened with a number. Numbers need a catalog to hand them out, and a restored origin could give one to another model,
  whose files a relay would then load. A name costs 3 bytes and its length in each message of a further model, and nothing for `base`.
- **An entry names only its table.** Each group logs a table before any of its rows, so every member finds the same model. A quarantine applies uncommitted entries without learning their catalogs, and needed a way to follow them all the same.
- **Models come from the files,** like the bound and the relays, and releases from commands. A bound and a share are an operator's standing decision.

## Sharing a connection

Weighted fair queueing among models, with the old queues inside each. A model's weight is its share times its streams on the connection, and the connection claims the sum from the limiter.
Weighing by the streams that are waiting was rejected: one hot partition would get only its own part of the share.

The scheduler needs to know its rate, to leave cold rows as late as is safe. The share alone would turn a model that lives on another's unused part to oldest-first.
So it is told the share, or what the others have lately left if that is more.

Lateness and dense layers raise a connection's claim on the link. With several models they no longer do, since that would come out of the others' shares.
Doing it properly needs each model's claims summed over a link's connections. That was not built.

## Readiness

| rule for `/readyz` | outcome |
|---|---|
| All models | One overloaded model takes every host out of its load balancer. |
| Any model | A rolling restart moves on while the host still refuses a healthy model. |
| **Any, but after a start each is awaited for up to its target** | A model that holds its target is restored within it. |

At first the clients' choice of hosts was left alone. But a cut can leave half of a shard's hosts past one model's bound and ready for another, and a lookup has only four tries.
So relays list each host's unready models, and readers ask those hosts last. A refusal lists the ready partitions of the model that was asked for, and a call may name only one model.

## Traps

- Adding a model took the ledger's lock, which a checkpoint holds for as long as it runs. Publishes would have stood still until then. A save now has a lock of its own.
- A copy that is added after an override must be given that override, or a region keeps rows of a model that the backup lacked.
- A relay's routes went by the oldest partition from each sender. A flooding model would have made every sender look slow to the others.
- A folder that has lost its catalog still has a model's files and marks. Its copies are made from those, before any peer is heard.
- A salvage vouches for one frontier in each partition, so it is of one model. Had it listed the other models' tables as empty, `freshet redelete` would have taken their rows for deleted.

Feed memory is still one account. It sheds bases only from copies that are over an even part of it.

## Tests that changed

`TestAViewHasNoOtherRelease` became `TestAViewHasNoOtherModel`. It no longer tries `Read`, which now finds the model from the table. Three other tests name a model where they named release 1 or 2.

## Runs

`two-models` and `direct`, alternately on 32 quiet cores, with `--size 48MB --speed 50 --warm-up 20m --measure 20m --shards 1 --folders memory`: four regions, and links of 16 and 8 Mbit/s.
The neighbour published 11.5 times its share, and was refused from its bound on. No row of the other failed, and no promise was broken for either.

| seed | mean alone, on half the budget | mean beside the neighbour |
|---|---|---|
| 1 | 25.6 s | 25.0 s |
| 2 | 25.7 s | 25.0 s |
| 3 | 25.4 s | 24.9 s |

The likely reason for the small gain is that the two share the pings, headers and reports.

The first try shared three cores, which were 98% busy, with a second run and a compiler. There the other model passed its bound too, while the run without a neighbour only went to a mean of 73 s.
That run is void as a figure, but it shows a real limit: only the links are divided, so a neighbour that uses up the origin's CPU harms everyone.

What the change costs a cluster with one model has not been measured. The commits to compare with `cost` are 5a961fba and e5b38e38.
