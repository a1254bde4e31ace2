# Journal

One file for each decision: the problem, the options with their numbers, and what we got wrong.

**The design**

- [What we took from QuickUpdate and Ekko, and what we did not](prior-work.md)
- [The folders are the layers](layers-as-folders.md)
- [The field's words in the code](vocabulary.md), with the old ones that earlier entries use
- [A manual by task](a-manual-by-task.md), the [details that left it](details-that-left-the-manual.md), and the [older results](older-results.md)
- [One copy, three roles](one-copy-three-roles.md)
- [A copy is named by release and partition](a-copys-id.md)
- [Pacing bulk work](pacing-bulk-work.md)
- [Rolling back](rolling-back.md)
- [Leads in restores and releases that were no loss](leads-in-restores.md)
- [Origin nodes agree on the time](agreed-time.md)
- [Releases](releases.md)
- [A table is whole only on a receipt](receipts.md)
- [An empty table's receipt proves nothing](what-is-not-proved-whole.md)
- [What is remembered, for how long, and what happens beyond that](bounds-of-memory.md)
- [The catalog never outgrows what carries it](the-catalogs-size.md)
- [A switch never rests on an old word](switches.md)
- [Proving a release again after an override](proving-releases-after-an-override.md)
- [What the fixes cost on the hot paths](what-correctness-costs.md)
- [What a whole release is, and what a name means](whole-releases.md)
- [Several models](several-models.md)
- [Guards](guards.md)
- [Expiry](expiry.md)
- [Who a `ttl` waits for](who-a-ttl-waits-for.md)
- [Logs that never block](logs-that-never-block.md)
- [Trainers other than PyTorch](trainers-other-than-pytorch.md)
- [A starting configuration](a-starting-configuration.md)
- [Names, silent addresses and firewalls](names-and-networks.md)
- [A node stops before its memory does](a-node-stops-before-its-memory.md)
- [A delete frees memory, even on a full node](a-delete-frees-memory.md)
- [Memory is reserved before it is taken](memory-is-reserved.md)
- [The origin's capacity](the-origins-capacity.md)
- [An origin at its limits](an-origin-at-its-limits.md)
- [Loads, and the origin's memory](loads-and-the-origins-memory.md)
- [An import holds its room](an-import-holds-its-room.md)
- [Running on Kubernetes](running-on-kubernetes.md)
- [A set for each node](a-set-for-each-node.md)
- [Warning before the bound, and of a dead rank](warning-before-the-bound.md)
- [Files where users keep them](files-where-users-keep-them.md)
- [The rebuilt region against its targets](the-region-against-its-targets.md)
- [Every session begins by comparing](sessions-begin-by-comparing.md)
- [A host is a position in its relay's log](a-position-in-the-relays-log.md)
- [Marks travel apart from the frontier](proof-of-freshness.md)
- [Dropping tombstones without bringing rows back](deletes.md)
- [A checksum for each row, and a ceiling for each copy](flipped-bits.md)
- [An override stamps every row again](after-an-override.md)
- [A relay takes a host's rows only on the origin's word](checking-a-refill.md)
- [A drop is one fact, and each session begins with it](dropping-a-table.md)
- [A cluster's id, and an origin that is behind its regions](a-clusters-id.md)
- [The origin records each table's shape](the-catalog.md)
- [What a receiver can make its sender keep](trust-flows-down.md)
- [Import and export keep no record of their progress](snapshots-keep-no-record.md)
- [An import does what its files say, or publishes nothing](importing-what-the-files-say.md)
- [A ranker scores as its trainer does, or something raises](scoring-as-the-trainer.md)
- [A call that reads a replaced weight raises](replaced-weights.md)
- [A call is traced from where it takes a weight](tracing-from-a-taking.md) (replaced)
- [A copy of a model has a lifetime](a-copy-has-a-lifetime.md)
- [The Go reader as a C library](a-c-library.md), which [waits to be called](a-library-that-waits-to-be-called.md) and keeps [threads in reserve](threads-in-reserve.md)
- [The order of a publisher's batches](the-order-of-a-publishers-batches.md)
- [A cache outside the model is judged where it is read](caches-outside-the-model.md)
- [Calls are traced, and not captured](capture-or-trace.md)
- [Tries against the search for caches](tries-against-the-search-for-caches.md)
- [Tries against restarts, caches and held loads](tries-against-restarts-caches-and-held-loads.md)
- [Tries against samples, names and generators](tries-against-samples-names-and-generators.md)
- [No rule by behaviour finds every stale cache, or every checkpoint of another run](no-rule-by-behaviour.md)
- [Tries at breaking the mirror, the import and the ranker](tries-against-the-adapters.md)
- [Tries at breaking fills, tails and positions](tries-against-relays-and-hosts.md)
- [Relays and hosts keep checkpoints, and no log](relay-and-host-disks.md)
- [Relays log coded blocks, and plain hosts write nothing](a-tenth-of-the-disk-writes.md)
- [What waits for a relay's disk](what-waits-for-a-relays-disk.md)
- [Rows live in slabs, behind an index in key order](storage.md)
- [A relay is a host that also imports](a-relay-is-a-host.md)
- [Changing a region's relays while it serves](changing-relays.md)
- [One version at a time, and stored data of every version](one-version-at-a-time.md)
- [Every publish has a stamp and an expiry](every-publish-expires.md)
- [A trainer keeps one stream to each node](one-stream-to-each-node.md)
- [Opening a thousand trainers](opening-a-thousand-trainers.md)
- [Restarting every node in turn](restarting-in-turn.md)
- [Where the time goes in `chaos`, and a host that hurries its frontier](hurrying-a-frontier.md)
- [A restarted relay need not wait for its frontier](restoring-a-relay.md)
- [One rule for a restarted copy](one-rule-for-a-restart.md)
- [Status that does not grow with the hosts, and spends no budget when asked](status-without-crossing-the-link.md)
- [The activity of each table](activity-of-each-table.md)
- [Status and the alerts judge by what clients get](status-judges-by-outcomes.md)
- [The status page runs beside the cluster](the-status-page.md)
- [Showing the error of rounding without the true weights](showing-the-rounding-error.md)
- [Alerts that a region can raise alone](alerts.md)

**The origin**

- [One log, checkpoints in rounds, and snapshots that are pulled](the-origins-log.md)
- [A member trusts no disk after a start](rejoining-a-group.md)
- [Moving a seat between healthy nodes](growing-the-origin.md)
- [A member has named states, and a type for each job](a-members-states.md)
- [The full shape, idle](the-idle-full-shape.md)
- [Regions and links change without a restart](regions-without-a-restart.md)
- [A sick origin node judges itself](a-sick-origin-node.md)
- [A slow origin machine](a-slow-origin-machine.md)
- [A slow node delays only its own rows](queues-for-each-node.md)
- [Each group has its own room in the intake](a-room-for-each-group.md)
- [An overtaken row never lands](late-writes.md), which tickets replaced
- [Writers that share a row are ordered by tickets](tickets.md)
- [Tries against tickets, and the order of batches](tries-against-tickets-and-batch-order.md)
- [Second tries against tickets, and the order of batches](second-tries-against-tickets-and-batch-order.md)
- [Room to rebuild the path of a row](room-for-the-data-path.md)
- [Retries, order and fences are decided when an entry is applied](safe-retries.md)
- [Comparing the origin's members](comparing-the-members.md)

**Freshness for each byte**

- [Counting wire bytes](counting-wire-bytes.md)
- [Limits that the kernel sets](kernel-limits.md)
- [The budget holds in the default configuration](budgets-by-default.md)
- [A site's senders are counted by their peers](counting-the-senders.md)
- [TLS within the budget](tls-within-the-budget.md)
- [Coding a row against its base](delta-coding.md)
- [Go and Python round to the same bits](rounding-to-the-same-bits.md)
- [A row that rounds to what is published keeps its version](unchanged-rows.md)
- [Which row goes next](priority-index.md)
- [Coding rounded rows](coding-rounded-rows.md)
- [Coding rows with vectors](vector-coder.md)
- [Steering the grid](steering-the-grid.md)
- [Precision against its targets](precision-against-its-targets.md)
- [The last bytes](the-last-bytes.md)
- [Hot rows starved at a cold start](a-cold-start.md)
- [Deadlines, and the order of a recovery](deadlines-and-recovery-order.md)
- [A margin for a cut](a-margin-for-a-cut.md)
- [A restarted leader dates rows by its receiver's marks](dating-after-a-restart.md)
- [Routes through other regions](routes.md)
- [What losing a neighbour costs the others](losing-a-neighbour.md)
- [Lending a relay's share](lending-a-relays-share.md)
- [Senders judge their relays, by comparing siblings](sick-relays.md)
- [Going round a slow link](slow-links.md)
- [A mesh that never recovered from a cut](a-mesh-after-a-cut.md)
- [Serving comes before catching up](serving-comes-before-catching-up.md)
- [What a change of sender costs](a-change-of-sender.md)
- [Blocks that were coded against the wrong base](wrong-bases.md)
- [Read rates after a failover](read-rates-after-a-failover.md)

**Cost**

- [Huge pages only once they are full](a-hosts-memory.md)
- [Overload costs lookups, not the host](a-host-under-overload.md)
- [A full node evicts, and does not refuse](clients-that-hoard.md)
- [A host rests between its chores](chores-beside-lookups.md)
- [Lookups on a host that also imports](lookups-on-a-relay.md)
- [A host's rests made it stale](hosts-that-fell-behind.md)
- [A host listens to one relay, and level hosts share a feed](one-relay-and-one-block.md)
- [A relay forwards the blocks that it imports](forwarding-coded-blocks.md)
- [A host applies a row in one pass, from bit planes](a-row-in-one-pass.md)
- [What a host spends on a row](what-a-host-spends.md)
- [What a relay spends on a row](what-a-relay-spends.md)
- [A beat that goes by the load](a-beat-that-goes-by-the-load.md)
- [Catching up under load](catching-up-under-load.md)
- [Ten gigabits take many connections, not lanes](filling-ten-gigabits.md)
- [A lookup reads all its partitions together](the-cost-of-a-lookup.md)
- [A ranking request takes one round trip, and as a rule no gRPC](one-round-trip.md)
- [A small lookup costs what it wakes](a-lookup-costs-what-it-wakes.md)
- [Receiving a row was mostly waiting for the index](receiving-a-row.md)
- [A tenth of a row's CPU was Go's monitor thread](waking-up.md)
- [A quiet node pays for waking up](the-fixed-cost-of-a-node.md)
- [What a row costs in the log and in checkpoints](what-the-log-costs.md)
- [Fewer messages and wake-ups in the origin](fewer-messages.md)
- [The origin under many trainers](the-origin-under-many-trainers.md)
- [Epochs](epochs.md)
- [Testing the epochs, queues and readers' limits](testing-the-queues-and-epochs.md)
- [An overloaded origin takes rows last](taking-rows-last.md)
- [An origin that does not collapse](an-origin-that-does-not-collapse.md)
- [Overload and the price of a row](overload-and-the-price-of-a-row.md)
- [How much a leader may have in flight](appends-in-flight.md)
- [Slow followers give way](slow-followers-give-way.md)
- [Slow machines among many](slow-machines-among-many.md)
- [Remembering slow machines](remembering-slow-machines.md)
- [A thousand tables, and a relay's restart](many-tables-and-quick-restarts.md)
- [What the origin holds beside its rows](the-origins-memory.md)
- [What an idle host costs](two-thousand-hosts.md)
- [A row's CPU is mostly waiting for memory](waiting-for-memory.md)
- [Other designs for a row's CPU](other-designs-for-a-rows-cpu.md)
- [A smaller backlog, and plain queues](a-smaller-backlog.md)
- [One pass at the origin](one-pass-at-the-origin.md)
- [Every microsecond at the origin](every-microsecond-at-the-origin.md)
- [Packed entries](packed-entries.md)
- [Coding a block once for all regions](shared-blocks.md)
- [Getting back onto shared blocks](getting-back-onto-shared-blocks.md)
- [Slack among many senders](slack-among-many-senders.md)
- [Entries that give way](entries-that-give-way.md)
- [The client waits 20 ms, unless every host is slow](when-a-host-stalls.md)
- [An overload of lookups ends when its cause does](overload-ends-with-its-cause.md)
- [A cheaper lookup: what was built, and what was left out](a-cheaper-lookup.md)

**Python**

- [The Python client is NumPy and threads](the-python-client.md)
- [The trainer copies its own weights, at safe moments](copying-at-safe-moments.md)
- [One copy for all of a kernel's tables](a-step-of-many-tables.md)
- [Mirroring tables that are sharded by column](columns-of-one-step.md)
- [A cheaper Python publisher, mirror and import](a-cheaper-python-publisher.md)
- [What an import waits for, and what is left of a row's cost](what-an-import-waits-for.md)
- [Mirroring tables that are keyed by raw id](raw-ids.md)
- [Rankers that can be saved, compiled and exported](rankers-in-graphs.md)
- [Finding the rows that a training step moved](mirroring-a-model.md)
- [An edit between two updates raises](undeclared-edits.md)
- [A trainer that restarts without its checkpoint](restarts-without-a-checkpoint.md)
- [Changing rows that exist takes proof of descent](proof-of-descent.md)
- [What freshness is worth to a small recommender](an-online-recommender.md)
- [Rounding real gradients](rounding-real-gradients.md)

**The lab**

- [The lab's network](the-labs-network.md)
- [Judging every answer as it arrives](judging-answers.md)
- [Checking a window with a sampler that stalls](budget-windows.md)
- [A client of another site gets no answer](no-answer-for-other-sites.md)
- [A deaf listener, in place of a socket filter](a-deaf-listener.md)
- [A workload that starves rows](starvation.md)
- [Separate machines](separate-machines.md)
- [Three million rows a second](three-million-rows.md)
- [Toward the full rate](the-full-rate.md)
- [Where the time goes at three million rows a second](where-the-time-goes-at-three-million.md)
- [Late runs after the work on speed](late-runs-after-the-speed-work.md)
- [CI on crowded cores](ci-on-crowded-cores.md)
- [Where the time goes](where-the-time-goes.md)
- [A scenario of a thousand trainers](a-scenario-of-a-thousand-trainers.md)
- [A slice that keeps time](a-slice-that-keeps-time.md)
- [A lab that goes first](a-lab-that-goes-first.md)
- [A lab that drives a million rows a second](a-faster-lab.md)
- [A cheaper lab](a-cheaper-lab.md)
- [Benchmarks in the target's shape](benchmarks-in-the-targets-shape.md)
- [The rebuilt origin in a crowd](the-rebuilt-origin-in-a-crowd.md)
- [A shard and a crowd at full size](a-shard-and-a-crowd-at-full-size.md)
- [The last runs on one machine](the-last-runs-on-one-machine.md)
- [Making nodes sick, and cutting their power](making-nodes-sick.md)
- [Judging rounded rows](judging-rounded-rows.md)
- [A fair top-k, and rows that code less well](a-fair-top-k.md)
- [Entries share appends](sharing-appends.md)

**Past runs**

- [The lab](runs-of-the-lab.md)
- [The lab's fault scenarios, after the hot path was rebuilt](fault-scenarios-after-the-rebuild.md)
- [The lab's fault scenarios, after the fixes](fault-scenarios-after-the-fixes.md)
- [The benchmarks](runs-of-the-benchmarks.md)
- [The cost of a row and of a mirrored step, old beside new](runs-of-cost.md)
- [Images, and fills that resume](images-and-fills-that-resume.md)
- [A fill's tail, and where a shard's recoveries spent their time](a-fills-tail.md)
- [Where a replay spends its time](where-a-replay-spends-its-time.md)
- [Getting back to the log on four cores](back-to-the-log.md)
- [Rounds in place of a backlog for each host](rounds-in-place-of-backlogs.md)
- [Audits beside rounds](audits-beside-rounds.md)
- [Tries against stamps, rounds and the ration](tries-against-stamps-and-rounds.md)
- [A relay whose machine is robbed](a-robbed-relay.md)
- [Moving a relay's work is an experiment](a-move-is-an-experiment.md)
- [Surveying a table in the order of its memory](surveying-by-slot.md)
- [A benchmark in the shape of one shard](the-shard-benchmark.md), with the figures that later work is measured against
- [The same TLS and shards for Redis and Valkey](a-fair-peer.md)
- [A host and its lookups](runs-of-a-host.md)
- [Separate machines](runs-on-separate-machines.md)
- [The audit](runs-of-the-audit.md)
- [The last proof: the audit, the record, the mutants and the old scripts](the-last-proof.md)
- [Five suspected losses, tried again](suspected-losses-tried-again.md)
- [CI on cores that other work shared](ci-on-shared-cores.md)

**Bugs**

- [Bugs in the feed protocol, and what found them](bugs-in-the-feed.md)
- [Bugs found by reviewing the origin](bugs-in-the-origin.md)
- [Bugs in the operator's tools](bugs-in-the-tools.md)
- [Bugs found by the lab](bugs-found-by-the-lab.md)
- [The tests on two cores](tests-on-two-cores.md)
- [CI in lanes](ci-lanes.md)
- [Planted bugs, and what survived](planted-bugs.md)
- [Half a checksum, and a frozen clock](half-checksums-and-frozen-clocks.md)
- [A node that was frozen with its clock](frozen-clocks.md)
- [Marks are dated by each receiver's clock](marks-by-the-receivers-clock.md)
- [A caller's clock ages the proofs from before its jump](proofs-by-the-callers-clock.md)
- [A host remembers each caller's uptime](callers-uptime.md)
- [Another try at the losses that are left](another-try-at-the-last-losses.md)
- [One try at breaking restarts, expiries, budgets, frozen clocks and rates](tries-against-restarts-clocks-and-budgets.md)
- [Two suspected bugs that break no promise](leads-in-clients-and-tools.md)
- [Flipping bits at random](random-flips.md)
- [Witnessing a cold start, and doing without a dead relay](witnessing-a-cold-start.md)
- [A resume begins an era, and a cold start waits for every relay](a-resume-begins-an-era.md)
- [A seal on two disks does not let a cold start spare a relay](a-seal-on-two-disks.md)
- [Keeping tags around a relay's silence](tags-around-a-silence.md)
- [One restart is no cold start](one-restart-is-no-cold-start.md)
- [Rescues: no restore, override or salvage destroys a row that still exists](rescues.md)
- [No clock and no guess chooses between two histories](no-guess-between-histories.md)
- [A salvage decides a row only on proof](salvage-only-on-proof.md)
- [Tries against cold starts and rescues](tries-against-cold-starts-and-rescues.md)
- [Tries against rankers, raw ids and releases](tries-against-rankers-and-releases.md)
- [Tries against late writes, switches and restores](tries-against-late-writes-and-switches.md)
- [Tries against receipts, and a record of the whole](tries-against-receipts.md)
- [Tries against salvages and resumes](tries-against-salvages-and-resumes.md)
- [Tries against mirrors, rankers and settings](tries-against-mirrors-and-rankers.md)
- [Tries against the last fixes](tries-against-the-last-fixes.md)
- [Tries against the relays' log](tries-against-the-relays-log.md)
- [Tries against relays' verdicts, readiness beside a busy layer, and the beat](tries-against-verdicts-and-stalled-answers.md)
- [Tries against the memory stop](tries-against-the-memory-stop.md)
- [Tries against the origin's capacity, packed entries and moved rows](tries-against-the-origins-capacity.md)
- [Tries against layers' memory, the relays' log and the deaf listener](tries-against-layers-logs-and-listeners.md)
- [Second tries against rankers and releases](second-tries-against-rankers-and-releases.md)
- [Tries against the catalog, its receipts and its lineage](tries-against-the-catalog.md)
- [Tries against the catalog's later fixes](tries-against-the-catalogs-later-fixes.md)
- [A new user's first hour with rollbacks, models, checkpoints and the chart](a-new-users-first-hour.md)
- [Features meet in the audit, one step at a time](features-meet-in-the-audit.md)
- [Tests that were replaced](tests-that-were-replaced.md)
- [The remaining easings, and four old scripts](easings-judged-a-second-time.md)
- [A check of the checkers and tests that changed with receipts and resumes](a-check-of-changed-checkers.md)
- [The audit's false alarms, and a check that trusted the reader](the-audits-false-alarms.md)
- [A second reading of the checkers](a-second-reading-of-the-checkers.md)
- [A record of clients through faults, after the changes for the full rate](a-record-after-the-full-rate.md)
- [A check of the arguments about freezes, imports and checkpoints, and of the tests beside them](a-check-of-the-last-arguments.md)
- [Tries at breaking the C library, the names of runs and the rule for numbers](tries-against-the-clients-again.md)
- [Tries against a copy's lifetime, `fixed`, extra tables and the thin C library](tries-against-lifetimes-and-the-loader.md)
- [Tries against proofs of descent](tries-against-proofs-of-descent.md)
- [Tries against imports, exports, releases and overrides](tries-against-imports-and-releases.md)
- [Tries against the line for memory, slower pings and the tags of a silence](tries-against-reservations-pings-and-tags.md)
- [Second tries against `fixed`, towers, the loader, exports and retirements](second-tries-against-fixed-towers-and-the-loader.md)
- [Tries against the last fixes to the mirror](tries-against-the-last-mirror-fixes.md)
- [Tries against narrow tombstones and full nodes](tries-against-tombstones-and-full-nodes.md)
- [Tries against slow followers' giving way](tries-against-slow-followers.md)
- [Tries against the groups' shares, inquiries and callers' names](tries-against-shares-inquiries-and-names.md)
- [Tries against the mirror's marks, casts and digests](tries-against-the-mirrors-marks-casts-and-digests.md)
- [Tries against the heard draws, new names and the stricter audit](tries-against-draws-new-names-and-the-audit.md)
- [Tries against sent buffers, kept rows and statistics](tries-against-sent-buffers-kept-rows-and-statistics.md)
- [Tries against the short window, the credit and held answers](tries-against-the-short-window.md)
- [Tries against precedence, the broker and full networks](tries-against-precedence-and-the-broker.md)
- [Tries against the core, with slow nodes and shared rows](tries-against-the-core-with-slow-nodes.md)
- [Tries against audits beside rounds, and the alarm of lost rows](tries-against-audits-beside-rounds.md)
- [The region's simulations on many seeds](many-seeds.md)
- [A stranger follows the manual, and upgrades a cluster](a-stranger-follows-the-manual.md)
- [Tries against the operator's tools, and an upgrade from `4783cbfe`](tries-against-the-operators-tools.md)
- [Tries against a full origin, and patience in a crowd](tries-against-a-full-origin.md)
- [Tries against cancels, held loads and an origin node's readiness](tries-against-cancels-loads-and-readiness.md)
- [Tries against saved names, announcements and interrupted layers](tries-against-saved-names-and-interrupted-layers.md)
- [Tries against the set-aside folders](tries-against-the-set-aside-folders.md)
- [Tries against the roster of mirrors](tries-against-the-roster-of-mirrors.md)
- [Tries against restarts and readers](tries-against-restarts-and-readers.md)
- [Tries against status, the alerts and the runbook](tries-against-status-and-the-runbook.md)
- [Tries against undoing deletes, moving groups and upgrading](tries-against-undoing-and-upgrading.md)
- [Tries against the slab of revived rows](tries-against-revived-rows.md)
- [Tries against loads and the origin's memory](tries-against-loads-and-the-origins-memory.md)
- [Tries against the core, with full nodes and full links](tries-against-the-core-with-full-nodes.md)
- [Tries against who a `ttl` waits for](tries-against-who-a-ttl-waits-for.md)
- [Tries against the pacer, the stalled region, the chart and the plan](tries-against-the-pacer-the-stall-and-the-plan.md)

[bugs/](bugs/README.md) has the bugs against the promises, one file each.
