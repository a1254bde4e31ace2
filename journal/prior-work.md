# What we took from QuickUpdate and Ekko, and what we did not

**The problem.** Rows change at 24 Gbit/s, a link carries 10, and no served row may be over
15 minutes stale. Both systems ship part of a changing model. Neither promises a bound.

## QuickUpdate (Meta, NSDI '24)

| idea | taken? | why |
|---|---|---|
| Rank rows by how far they moved | yes | One factor of our index. A trainer may pass its own importance, such as the change in optimizer state. |
| Patch rows in place while serving | yes | Readers get no consistency across rows. Unlike there, a row is never torn. |
| Dense layers always go, and go whole | yes | They travel first and are swapped whole. |
| The top 5% every 10 minutes | no | A cycle adds half its length to every row's age, and needs a pass over all changed rows. We send continuously. |
| A full model every 6 hours | no | In their figures six hours of updates touched 7.3% of rows, so most changes wait for the snapshot. That is the starvation that we must prevent. A full copy also takes our link for 40 minutes. Every change has a deadline instead, and the snapshot's other job, repair, is done by comparing digests. |
| Quantise and prune on the way | no | Hosts serve published bits. Rounding is the trainer's business. |

We keep it as `--policy top-k`, to measure against, with [the interval and share that suit our link](a-fair-top-k.md).

## Ekko (WeChat, OSDI '22)

| idea | taken? | why |
|---|---|---|
| No log: only a row's newest value travels | yes | It is why a cut costs at most one entry a row, and there is no chain to replay. |
| Highest version wins | yes | It makes two senders, duplicates and reordering harmless. |
| One node pulls across the wide area, and its neighbours pull from it | yes | Our importing relay. It is picked by the two relays themselves, with no ZooKeeper. |
| New rows first | yes | |
| Roll back by publishing old values under higher versions | yes | Versions never go backward. |
| Wall-clock versions from many writers, with version vectors | no | We promise durability before publication, so a Raft leader orders each partition. One number, the frontier, then replaces the vector. |
| Pull everything newer than my vector | no | That describes a receiver only if it gets *all* changes in order. Under a budget it holds a scattered subset above its frontier, so the sender keeps the record. |
| Priority only once updates time out, with reads counted for each model | no | Our link is always full, so priority is the normal case, and we count reads for each row and region. |
| Eventual consistency | no | A mean of 2.4 s is not a bound. Our hosts prove their age or refuse. |

## What neither has

Lossless coding against the receiver's value. On one link, raw rows cannot hold the bound under any
order; the fluid model's best is a worst row of 908 s. Priority has something to spend only after the
bytes are roughly halved.
