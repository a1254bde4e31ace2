# Status and the alerts judge by what clients get

**Problem.** "All is well." meant that none of about thirty known causes was present. So each new kind of outage was printed as well ([bug 1322](bugs/1322-all-is-well-beside-an-outage.md)). The alerts repeated those causes from each node's own metrics, and missed the nodes that were dead ([bug 1323](bugs/1323-no-alert-for-a-dead-shard-or-group.md)).
The options below were weighed by reading. Only the chosen ones were built.

## Lookups

A host reports the age of its oldest frontier, by model. A relay passes on, for each partition, that of the freshest host that serves it. A region's age is the worst of those and of its relays' own, and the warnings that existed judge it.
That adds one or two bytes for each partition to a relay's report, and nothing for each host.

- *The median host,* as in the regions' alerts, hides one shard in three.
- *The stalest host* warns of a shard that has a fresh copy.
- *Sending the ages only when they differ from the relay's* saves those bytes, but two relays that are stale in different partitions can then hide a stale host.

The pacer still goes by the relays' ages, since a slow host is no reason to hold back a load.

## Publishes

Each origin node notes, for each group, since when trainers have been asking in vain, and when it last acknowledged rows. A trainer counts as asking while a request is unanswered, and for 10 s after a refusal that invites a retry. Clients pause for at most 2 s.
Status warns once some member has been asked for 15 s, and no member has acknowledged anything in that time.

- *The age of the oldest unanswered request* misses [bug 1203](bugs/1203-trainers-that-share-rows-deadlock.md), in which every request was refused at once.
- *A publish of status's own* misses that too, since it shares no row with anyone. It would also make an idle origin write.
- *Asking only the leader* misses trainers that reach only followers, and leaders that keep changing.

A refusal that the trainer must put right, as of a malformed row, counts neither way.

**What it cannot see.** A request counts from when it is checked, so trainers that reach no node, or only wait for a node's window, look idle. One starved trainer is hidden by others that the same group acknowledges. Rankers that cannot reach a sound host look idle too.

## Alerts

Every 5 s the leader of group 0 works out the status, without the writers and the activity, and exports its critical codes. So a new critical warning pages with no new rule. While that group has no leader, `FreshetNoLeader` fires.

- *Every origin node* could do so, but each asks all the others.
- *At each scrape* it would cost nothing without Prometheus, but a scrape would wait 2 s for a node that hangs.
- *Labelling targets with their shard* would let a region page by itself, but operators would have to keep those labels right.

**Cost.** A region's outage can now page twice, from its own site and from the origin's. A new leader of group 0 starts the alert's minute again, if a scrape falls between the two verdicts.

## The audit

Its checker `status` holds every "All is well." to the record: lookups that failed, a batch that waited, or hosts past the target, each for 30 s.

A build was planted with a fault like bug 1203: group 1 refused every publish as overtaken for 50 s. Without the rule on publishes, the checker caught status six times. With it, status warned after 16 s, and the checker found nothing.
It raised no false alarm in one run each of `bad-path`, `islands`, `no-bound`, `rollbacks`, `origin-chaos` and `idle`, on crowded cores.
