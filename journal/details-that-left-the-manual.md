# Details that left the manual

The manual had grown to 73,000 words, partly by describing how Freshet works inside. [When it was rewritten](a-manual-by-task.md), these passages were taken out, because a user needs none of them to act.
They stand here as they were at `dbe9fe4c`, and are not kept up to date. Each names the code that is the reference.

## Sick origin nodes

The code is [`fitness`](../internal/publishing/fitness).

A node leads only while rows get through it. Each second it compares itself with the other origin nodes, and it is sick if:

- it has rows waiting for a region, and delivers under about 80% as much of its share of that link as they do;
- its connections to all the relays of one shard stall or are missing, and another node gets clearly more through to those relays;
- it alone has rows for a region or a shard, the network holds them up for a minute, and the node to which it then yields its groups gets 1.4 times as much through;
- in some region all of its partitions are past the target and stand still, and most others are within it;
- its process is paused for over 15% of the time, and theirs are not;
- its disk takes over 0.2 s, its publishes over 1 s, or it stays 2 s behind its leaders, and that is five times what they see;
- its machine is slow, and either it has shed all its groups or its publishes go on queueing;
- it has lost its groups in three elections within about 3 minutes, and they have not;
- it hears them, but they do not hear it;
- a trainer that stays connected to two or more of them cannot reach it. This takes 15 s longer to notice.

A total stall must last for a thirtieth of the staleness target, but 3 to 20 s. A smaller shortfall must last longer.
The times here are for the default target. A link that is full, slow or cut for all nodes makes none of them sick, and nor does such a shard.
Missing connections take 5 s longer to count. While a node is stuck at a shard, all nodes send probes to its relays, to have something to compare.
Evidence that rests on one relay takes twice as long, and counts only if no origin node has recovered, and no other has been sick, in the last 13 minutes.

A node yields only while no other is sick. If its successor does no better within 160 s, it takes its groups back, and status names nobody.
It tries again after 200 s, and later every 13 minutes.

When the node and the others are all short of CPU, a move would not help. Nor would it when a node lacks the CPU for the groups of a sick one. A node is then sick only on evidence
that a shortage cannot explain: it delivers under 40% of the bytes that they do, or it is paused for about half the time while they run steadily, or its waits are three times those above.
Publishes that wait do not count against a node that leads more than its share while another is sick or has shed groups.
Nor do they count, however long, against a busy node that applies at least 70% as much as its busy peers, or 10% more than peers that have room.
The shortage is read from Linux's scheduler statistics. A sick node that alone is starved of CPU is not tried until that ends.

A sick node hands each group to the quicker of its followers, and its share of the links goes with them. It still votes and stores publishes, and it still leads
a group that no healthy member can take. Status shows it as `sick`, with the warning `node_sick`.

While it leads nothing, it sends each relay a few packets of padding a second, within the budget, and the relay answers in kind. Once those arrive, its other symptoms
have gone, and 200 s have passed since the verdict, it leads one group on trial for 80 s. Then it takes back the rest.
Each relapse, during the trial or within 200 s of it, doubles the wait, up to 13 minutes.

### A slow machine

A machine is slow if it takes 1.4 times as long as the others' median for the same work, and its publishes take over 50 ms and three times their median.
While they take over 150 ms it sheds one group every half second, and logs each. If all nodes are short of CPU, it must take 7 times as long for that.
It takes the groups back, one every 3 s, once it has been well for 20 s: it takes under 1.2 times as long and gets its cores as readily as the others, or the load has fallen by 40%.
Each relapse doubles that wait, up to 13 minutes. Status does not call it sick meanwhile, unless it stays slow with no group left.

The work is applying entries as a follower: `freshet_apply_speed_bytes_per_second`. It is measured from 1 MiB a second, and compared with at least two other leaders.
A node that leads more groups than they do must be slower in proportion, and none is judged so while over a third of them are sick or have shed groups.
A node that has fewer cores than the others, but none slower, is not found in this way.

## Sick relays

The code is [`health`](../internal/feeding/health). Times are for the default target.

### What counts as sick

Each node that feeds a region compares that region's relays with their *siblings*, which are the other relays of the same partitions.

| the relay | while a sibling | it loses its jobs after about |
|---|---|---|
| takes in under 70% of what the budget allows it, or under 85% once rows are late. Retransmissions do not count | takes in 90% from the same sender | 20 s, or 100 s for the smaller shortfall |
| cannot exchange rows with that sibling, and fails some hosts | reaches more of those hosts | 15 s |
| cannot talk with that sibling, and its name sorts later or it alone is not ready | reaches the same hosts | 30 s |
| sends under 70% of what the budgets allow, to two or more regions and on all its busy connections | does not | 40 s, or 140 s if the sibling has little to send |
| is paused for over a third of the time | is not | 25 s |
| falls silent for over 2 s, three times within 10 minutes, as when it freezes or drops off the network | stays | the third time, or the sixth if the sibling loses packets or is paused |

These times shrink with the target, but not below 3 or 4 s. Moving the jobs helps less if the sibling has trouble too, so it then takes more evidence:

| if | then |
|---|---|
| the sibling has had symptoms in the last 2 minutes | The times are about three times as long. |
| the sibling loses packets too, as on a congested link | For 2 minutes, the relay must take in under a quarter of what it may, or lose a quarter of its packets. |
| both relays are short of CPU | As for lost packets. Slow sending does not count, and pauses must last 2 minutes while the sibling has none. |
| both are short of CPU, and neither was ready before the symptoms began | A shortfall or a cut must last 10 minutes, short gaps included. |
| the sibling is not ready either | Each time that the jobs move because rows do not get through the region, the next move waits twice as long. A relay that is cut off, and is not short of CPU, gets no such wait. |

A relay whose own budget is full reads slowly on purpose. That counts neither against it nor against the origin node that feeds it, but lost packets do.
Time in which the sender itself was too slow to send is no shortfall. A relay that is only busy, since it gets as much CPU as its sibling uses, is blamed for nothing but lost packets, pauses and cuts.
A relay that alone is starved of CPU, and falls short, stays sick until it has CPU again.
A sibling that has no load is sent padding for a moment, within the budget, to show whether it would do better.

A relay that its sender refuses for 20 s, for instance because it holds publishes that the origin has lost, also makes way for its sibling.

These cost no job, since the rows do get through:

| what is wrong | what happens | status |
|---|---|---|
| A relay reaches its sibling, but not some hosts. | Those hosts take their rows from the sibling. | `node_sick`, if they are half of the hosts or more |
| A relay's disk is slow. | Rows from the origin wait for it. If a save takes over 2 s, its sibling imports them instead. The next restart fetches more. | `node_trouble` |

No relay is blamed for a link that is full, slow or cut, for a sick origin node, or for a slow host.
What hosts say counts only while two siblings cannot exchange rows, so a host that lies cannot move a job by itself.
A relay of another region is believed only while it feeds this one.

### Getting its work back

A relay that took in too little is sent padding after 2 minutes, and then every 2 to 4 minutes. It gets its work back once that arrives at the full rate,
which is no more than its share of the way back lets it read. One that was paused waits 2 minutes, and one that was cut from its region 6.
One that kept falling silent must have stayed for 2 minutes. One that was slow to send waits 10 minutes, and after a relapse for as long as it has been sick.
In every case its symptoms must be gone, and it must first catch up with its sibling.

If it falls sick in the same way within 10 minutes, the other waits double, up to 16 times the first. Restarting the relay ends the wait, unless it has lately kept falling silent.

### Limits

- If all of a partition's relays are sick, one of them keeps the job.
- A relay that sends too little to only one region is not found sick. That region goes round it, as round a slow link.
- After a budget is lowered, no relay is found sick for 50 s.

## Limits on clients and receivers

The code is [`port`](../internal/network/port), [`admission`](../internal/network/admission) and [`mux`](../internal/feeding/mux).

### A client that hoards

A node cannot tell clients apart: they share certificates and addresses. So it sets no quotas. When it has too many of something, it takes the newcomer
and evicts whatever has waited longest. A good client holds little and holds it briefly, so it keeps its service, on old connections and new.

| what | limit on each node | past it |
|---|---|---|
| connections that have made no permitted gRPC call, all HTTP included | 4,096, or an eighth of the descriptors | the oldest is closed |
| feeds that have not finished their handshake | as many again | the oldest is closed |
| a handshake | 32 KiB, and 10 seconds, or 16 seconds for a feed | closed |
| TLS with no data in it, after the handshake, from any caller but an origin node | 32 KiB | closed |
| HTTP without a certificate | 4 KiB and 64 lines of headers, and a send buffer of 4 KiB | refused; closed after 30 seconds unread |
| `/metrics` | two answers are made at a time, and a caller holds only its own, and a send buffer of 64 KiB | others wait; closed after 30 seconds unread |
| a gRPC connection without a certificate | 16 KiB, 64 calls and 10 seconds | closed |
| clients' connections | 16,384, or half the descriptors | the one longest unused is closed |
| calls whose request is not complete | 4,096, and as many publishes | the oldest is cancelled |
| bytes of requests that no handler has taken, on any stream | 32 MiB, and 1 GiB of publishes | those of the connection with most are cancelled |
| calls that are being answered, apart from lookups and publishes | 256 MiB, at 16 KiB and its request for each | the same |
| streams: health watches, `WatchLeaders`, `PublishToGroup`, `PublishToNode` | 4,096 of each | the quietest is cancelled |
| a host's answers that have not been read | 256 MiB | a connection that has stalled for a second, or holds eight times as much, is closed for one that holds under 16 MiB |
| other answers, errors and refusals that have not been read | 256 MiB; 1 GiB of `Read` and `List`; 16 MiB for callers without a certificate | the connection with most is closed, and sooner one that has stalled |
| one request | 580 KiB on a host or a relay that serves, 64 KiB on other relays, 1 MiB on an origin node, and 96 MiB for a publish; 16 KiB of headers | refused or cancelled on its length |

Established feeds and Raft are never evicted. Give a node 32,768 descriptors or more. At the limit, idle clients take about 60 KB each, and a caller that stops in the middle of a TLS message about 100.
For a minute after an eviction `freshet status` names the node and the client's address, and `freshet_evictions_total` counts them all.

**Not covered.** A client that keeps a node busy, with real lookups or with handshakes, takes its part of the cores: that is overload.
Honest clients can pass these limits too, as when hundreds send one host their largest lookups at once. Status then names one of them, and a reader takes a cancelled lookup to another copy.
One that opens 4,096 connections in the time of another's handshake can break that handshake, which matters most over a long link.
gRPC also queues up to 10,000 small control frames for each connection. They are counted only while a write to it is blocked.

### What a receiver can do to its sender

A sender remembers which of its own rows a receiver lacks, and checks that at each new session. Nothing else that a receiver says is saved, and what is kept in memory has a limit.

| a receiver may | its sender |
|---|---|
| name tables, or send a record of them | keeps none, but for at most eight records that the origin has signed and lost |
| answer a comparison | ends the session unless the answer is about just the key ranges that it asked for |
| never catch up | keeps old deletes for it only until they outnumber the rows, and then has it compare everything |
| ask to be hurried | passes on at most 100 such requests for each partition in a staleness target |
| report reads | changes only the order of rows, within their deadlines, on the links that lead to that region. It hangs up on a report of over 8,192 rows |
| subscribe, check, compare or report without end | gives all the relays of its site together, or all its hosts, at most half of each partition's time, after a first second. Past that it drops reports, and the rest wait in turn |
| ask for all rows, on many connections | lets one of those at a time wait for a partition's lock, so an import or a receiver that keeps up does not wait for each |
| say how many nodes share the sender's budgets | believes at most three times as many as it knows of |
| send large frames | hangs up past 2 MiB or 16,384 messages in a frame, or 4 KiB in a host's report |
| connect many times | keeps one connection for each relay, and at most 8,192 for hosts |

A region's hosts may share one certificate, and a relay cannot tell its holders apart. A thief can therefore take up those 8,192 places, and the memory
that goes with them, and so keep that region's hosts from reconnecting. With fewer it can slow a host that is catching up, and have reports of reads dropped. Its frames still take cores to decode. A stolen relay can slow the links between other regions to a third, if it has a link to them.

results.md has the cost of TLS.

### What a stolen relay or host can do

| of | lets the thief |
|---|---|
| a monitor | see names, addresses and figures |
| a reader | read the model, in any region that it can reach |
| a plain host | read the model; offer itself to that region's readers and lie to them, or slow them with [false listings](bugs/false-listings.md); skew which rows count as often read, and have the link hurried for a sixteenth of the time; delay a relay that has lost its rows; and, while both its relays are restarting, keep its shard's restarted nodes refusing, by claiming to be ahead of the origin. It cannot plant a row |
| a relay | read the model, and lie about rows and their age to its region and those that import through it, or starve them with a trickle. If it feeds a linked region nothing at all, or only digests, that region [goes round it](bugs/an-offer-and-no-rows.md). It can hold up a cold start by staying silent, until `freshet resume`, or keep quiet about a loss that only it knows of. By claiming to be ahead of the origin it can stop its region until you remove it and override. With a second stolen relay it can stop a group's publishes, but only by lying during a cold start. It cannot change the origin's rows, or any node's bound, shapes or relays |
| a relay that has been removed | see names and addresses, and pass for a host to readers whose path it is on. No node that has heard of the removal feeds it, or takes its rows. The record has each region's last 1,024 removals |
| a trainer, an operator, an origin node | change the model |

An origin node signs what the origin records with its certificate's key, and every relay and host checks that.
A node takes no rows until it has such a record, and hangs up on a peer that sends a forged one. A relay can withhold a newer record, but cannot bring back an older one.
Relays and hosts save the record, so only one that starts on an empty folder can be shown an old one, until it reaches an honest relay.

A node sets its rows aside on any sender's word that there was an override. So a stolen relay can make those that it feeds write up to eight copies of their rows.
Status names the folders. With all eight taken, a node follows no real override until you delete some.

Rows are not signed, so each hop believes the one above it. No relay believes a host's rows. When both of a partition's relays have lost rows, one takes them back from a host, to spare the link.
It keeps them apart until its sender, which is the origin or a relay of another region, has vouched for their keys, versions and values. The digests are keyed by a secret that no host sees.
Rows that fail are fetched over the link, and `freshet status` names a host that offered rows which were never published. The relay takes nothing else from a host: no frontier, delete or drop.

A host that stalls is given up after 4 seconds, and one that sends too slowly or too much is cut short. At most three hosts are tried. So a thief can make the region fetch a partition over its link,
after a delay of at most about twice `staleness.target`, and can make the relay hold a second copy of the partition meanwhile. `feeds.refill: off` rules that out: relays then always use the link.


## Layouts and seals

The code is [`freshet.torch`](../python/src/freshet/torch).

A *layout* is a digest of a module's names, shapes, ties and integer buffers. A *seal* is a hash of a layout and of some weights.
A mirror or an import publishes it just before those weights, and `load_dense` takes no weights without one.

| row of a dense table | holds |
|---|---|
| 0 | the weights, flattened and joined in the order of their names |
| 2^63 - 1 | their layout |
| the highest id below that in row 0's partition | the mirror's record of its embeddings, and then the latest seals, with one more for weights from eval mode |
| 2^63 - 2^32 | every layout, if the table has had several |

A table keeps one layout for each number of weights, for good. Another module with as many needs a new table.

## What a mirror watches

The code is the same.

The trainer itself copies weights, at these moments. A background thread rounds and publishes the copies, and never reads the model.

| moment | what is copied |
|---|---|
| `attach`, `flush`, `close`, and the ordinary end of the `with attach(...)` block | every row |
| the start of the first training forward pass after an optimizer's step | what has changed |
| any other call of the model, from 2 s after that step, if weights and buffers are as the step left them | what has changed |
| the ordinary end of a `with mirror.step():` block | what has changed |
| `mirror.mark(table)`, after an edit by hand | that table |

A training forward pass is a call, in training mode and with gradients enabled, of a module that is mirrored, holds or is part of one that is, or that a listed optimizer trains.
Where no such call can be seen, as in a compiled function or in code that indexes `weight` itself, the mirror copies at the first gradient of the backward pass that follows,
unless the trainer has called `eval()` since the step.
A `mark` or a block between the steps of two listed optimizers is no safe moment.
A tower that is left between its two optimizers' steps holds back the mirror's other tables too, and training those raises `ValueError` after 20 s.

The end of `optimizer.step()` is not one either, because a wrapper, another optimizer or the next line may go on to change the weights.


The mirror counts each write, also through `weight.data`, for which it wraps `nn.Parameter.data`. It also compares, bit for bit, the towers' parameters and each row that the step's gradient reached.
Writes through NumPy, in compiled code or through a `.data` from before `attach` may not be counted. So each other row has a checksum, and a pass that would copy a row which such a write has changed raises too, even if the write came within an update.
Buffers, the renorm of an embedding that is called under `max_norm` outside compiled code, and what the trainer does between a pass and its step are part of the update.

### A restart without a checkpoint

`attach` raises `ValueError`, before it publishes or deletes anything, unless the weights that would replace the origin's seem to be from the same run. Give `other_run="replace"`, for one start, to replace them all the same. Each rank decides for its own shards.

Weights *resemble* the origin's if they agree more than chance would once in three million starts. Those that the origin has already are always accepted.

| how the weights were set | they are refused if |
|---|---|
| by `load_state_dict`, after `freshet.torch` was imported, but not straight from a module that was itself never loaded | they are the very ones with which the run began under a mirror, or a table of 1,024 weights or more does not resemble the origin's |
| in any other way, such as by `copy_` or a seed | they are the run's first, or an embedding or a parameter does not resemble the origin's. One with under 1,024 weights may lean on another. |
| the same, where a fixed seed could pass for a checkpoint | the tables have other sizes than at the run's beginning, no mirror saw that beginning, or this process has stepped the model before its first `attach` |

So load checkpoints with `load_state_dict`. A tower of another size is not compared. Some wrong checkpoints cannot be told from right ones.

### How changed rows are found

| change | rows copied | when |
|---|---|---|
| `sparse=True` with plain SGD, Adagrad or SparseAdam; TorchRec's fused kernels, with a kind of SGD, Adagrad, Adam or LAMB | those of the batch | at each safe moment |
| any other optimizer, momentum, weight decay, `max_norm`, `load_state_dict`, `mark`, or a block in which no optimizer steps the table | all | At each safe moment, up to 2 million weights on the CPU or 25 million on a GPU. Otherwise up to 50 million once in `every` seconds. |
| an edit that PyTorch does not record, as through `weight.data` within an update | all, by a sweep | Over 20 s of training, or up to 5 minutes beyond 80 million weights, and at no more than the pace above. One that `edits="publish"` lets through counts as a `mark`. |

Copies of rows wait in at most 256 MiB, on the weights' device. When that is full, rows stay marked until a later safe moment has room.
So a large table, or a slow origin, can leave more than the last step behind during a pause; `flush` never does.
After a pause of over 5 s, the next safe moment works that backlog off, for at most half as long as the pause.

## Checks against flipped bits and lost publishes

The code is [`rowset`](../internal/storage/rowset), [`replica`](../internal/feeding/replica) and [`lineage`](../internal/publishing/lineage).

### Flipped bits

**A row that has been damaged in memory is not served, fed or saved, on any node.** Each row has a checksum over its key, version, value and tombstone flag.
Each copy also knows the highest version that has come from upstream. A row is held to both whenever it is looked up, sent, compared, replaced or saved.

| where it is found | what happens |
|---|---|
| a host | It refuses lookups of that partition, compares the partition with its relays, and fetches the row. It answers again as after a restart. |
| a relay | It does as a host does, with its sibling or its sender. Meanwhile hosts are fed by the sibling, and its `/readyz` fails until it has caught up with that moment. |
| an origin node | It stops leading the group, and loads the group from its own disk again. It needs no other member for that. |

**"Not found" is checked too.** A lookup, scan or export that rests on a damaged part of the index is refused, and the index is rebuilt.

**Rows from a disk are compared by value before they are served.** A restarted relay or host refuses until a sender has checked every value.
An origin member feeds no region and answers no read until another member agrees with what it loaded, nor while the members differ with no majority.

A row that nobody reads is found by the next checkpoint or audit. `freshet verify` counts the rows that it finds, and `freshet status` names the node for an hour.

**A row is under a checksum on its way too,** from the moment that a Go or Python publisher has rounded it to the store of each host. So are a publish's stamp and its acknowledgement, the rows of a rescue, and what an import has read. Where one checksum replaces another, the new one is made before the old one is dropped.
A publish that arrives damaged is refused, and the client sends it again. An origin member whose entry, or record of a writer, is damaged reads it from its disk again, or stops if it had not yet logged it.
**So is an answer,** until a Go or Python client has checked it, or an export has summed its file. That holds for lookups, scans and the origin's reads and listings. A damaged one is an error, and a reader asks again.
**Frontiers, horizons, floors, positions and marks are checked,** in memory and in the messages that carry them. One that has flipped proves nothing. The bound is kept three times, and so are the marks, seals and terms by which a relay would show that the origin has lost publishes.
So is a sender's record of which rows a receiver lacks. If that is damaged, the copy is repaired as for a row.
The terms, versions and keys by which an origin member judges a relay's word are under checksums, and it loads the group again if one fails.

- *Not covered:* a publish from another client that gives no `checksum`, and the
  [few other moments](bugs/flips-that-nothing-checks.md#what-is-still-under-no-checksum) that the journal lists. Nor is the rest of a process's memory covered,
  such as its code and its stacks. A node checks its list of tables each second, and exits if that is damaged. A flip elsewhere usually does nothing. It may crash the node, or stop it answering until it is restarted. A node whose feeds hang for 2 minutes exits. Nothing proves that it gives no wrong answer.
- *Costs* a few bytes and nanoseconds for each row. A restart from disk takes one more pass over the rows.
- *Held by* tests in `e2e` that flip bits in running nodes, some [at random](random-flips.md), and by `internal/simulation`.

### Cold starts and rescues

**After two or all of a group's members restart together, the group acknowledges nothing and feeds nobody until it is witnessed.**
Every relay must show, from its own folder, that the log lacks nothing. Or an operator says so: see cold starts. No timeout ends that wait.
A relay has each version on its disk before it takes that version from the origin. One whose disk hangs or is read-only is fed through its sibling. One whose disk is full takes rows, and is no witness.

**Once a group is witnessed, only its own seal of a lost version halts it.** One relay or host that shows such a seal is enough. That also catches machines which were rolled back while they ran, clocks and all.
Such a loss can be missed if it ends in the second of the snapshot, and the member [no longer has that version's tag](tags-around-a-silence.md), as after it has started from a checkpoint that was short of room.
A seal has a MAC of 64 bits. A cluster that was begun by `cce6a6c3` or earlier still takes that software's seals, of 40, and gives each relay 32 wrong guesses at those.

**No clock and no guess chooses between two histories.** recovery.md has the procedures.

1. A copy that holds publishes which the origin has lost is not fed until `freshet override`. Where origin nodes' logs differ, that goes on only from the one that you name.
2. If a region may have newer rows, the override closes the group to trainers and regions until `freshet reopen`. A row that you did not salvage then takes the origin's value, under a higher version.
3. A salvage is published unasked only if nobody has used the origin since it lost those rows. One from an origin node's folder may include a last publish that nobody acknowledged.
   A merge or a rebase decides a row only on proof. It keeps any other row, and fails until you choose.
4. What is not loaded stays whole in folders that status names. A node removes such a folder only on proof that the group's log has every change in it.

**Clusters never mix.** Only `freshet init` begins a cluster, and every folder and connection carries its id. A node with another id exchanges no rows, and a Go or Python client stays with the cluster that it began with.
Folders from before there were ids cannot be told apart, so a relay or host fetches such a folder's rows again.

- *Costs:* if any relay is dead or has lost its folder at a cold start, an operator must act within the bound, or every region refuses.
  A region that is cut off from a new or restored origin, or refused by it, serves what it has until the bound. A copy that is 4,096 terms behind is not fed until an override. Each election begins a term, as does the end of a load, but loads alone take over two months to begin so many.
- *Held by* the simulation, by tests in `e2e` on restored folders, and by the audit's scenarios of restores and overrides.

### 4. Fresh

**When a host answers, every change that was published more than the bound (15 minutes) ago is in what it answers from.** A host that cannot prove
that refuses with `NotReady`, and fails `/readyz` and gRPC health unless another model is ready. It proves it for each lookup, after reading the rows, and for each
partition: a host that is not ready as a whole still answers for the partitions that it can vouch for.

Every change also has a deadline at the target (10 minutes). That one is an aim, which needs enough budget; `freshet status` warns when it is missed.

- *Assumes* that each node's boot clock runs within 0.1% of true speed, also while the process is stopped or the machine suspended. Hosts refuse at 99% of the bound.
  Each answer says how long it stays within the bound, and the Go and Python clients take one that arrives later for a refusal. A client of your own must do the same.
- *Wall clocks* may be wrong, and may be stepped. A host or relay that was frozen together with its boot clock finds that out from any other clock: a sender's, its own wall clock, or a caller's.
  An origin node finds it out from the other members' boot clocks, makes its proofs that much older, and ends every expiry that it has given out. It waits up to 2 s for a silent member before it gives proofs on a new connection, or passes a plain `Publish` to a new leader.
  Every node also dates the proofs that it sends by the receiver's clock. So a region that ran on keeps its bound though the whole origin was frozen, and a receiver's wrong clock affects no other.
  When a clock jumps far enough to take the rows past the bound, the lookups concerned wait about a second for a fresh proof, and are refused in a cut, or while all of the host's relays are catching up after a restart. A caller's clock affects only its own connection.
  The node may have been frozen with the origin and all its senders. So the time that a caller's clock has gained since a proof was made counts as that proof's age, and a new connection is taken to have agreed with the cluster's clocks until then.
  A caller whose clock is ahead by enough to take the rows past the bound is therefore refused until the region has caught up with the moment at which its connection showed that. On a full link that takes about 5 minutes.
- *Costs:* **a region that is cut off refuses all lookups** once its frontier is 15 minutes old. On a full link the frontier is about 5 minutes old
  already, so the region refuses over 8 minutes after the cut. On a link that cannot afford that margin it is as little as 5. The same happens everywhere if an origin group is without a quorum for that long. Traffic must be able to move.
  Hosts return by themselves, at 96% of the bound.
- *Held by* the `fresh` checker, on lookups, uniform probes and scans of whole hosts, in `starvation`, `overload`, `storm` and `tangle`; and by `internal/simulation`.

### What a relay's disk has to do with it

A relay writes down each version before it takes that version from the origin. That is what makes its folder a witness.

| the relay's disk | rows | at a cold start, if the relay has restarted too |
|---|---|---|
| is slow | wait for two syncs | It is a witness. |
| takes over 2 s, hangs, or is read-only | come through its sibling or another region. If no other relay can import them, its hosts refuse at the bound. | It is a witness. |
| is full | do not wait | It is no witness, as if its folder were empty. |
| has a damaged file `seals` | do not wait | It is no witness. |

### Releases in a rescue

The regions hand back which releases are complete, live or retired, and each table's receipt. The rows come only from the backup and the salvage.
So `freshet reopen` deletes the rows of retired releases again, and keeps a receipt only if the log or an imported salvage had every change up to it, in the same history. Retired tables do not count.
The end of a load begins a term, which shows that history even if running machines were rolled back. After 1,024 terms in as many hours, only one load an hour gets a term, and no salvage proves the others.

| what neither had | `freshet reopen` |
|---|---|
| A later load of a table that was live everywhere | opens the table. Hosts go on serving it. |
| A load of a release that is still loading | opens the table. |
| A table's first load, its release's last completion, a load that a switch may have waited for, or one that changed the table's options | refuses, unless the release is live nowhere and its salvage has been imported. Then, or with `--force`, hosts refuse the table. Its release goes back to `loading`, and any switch to it is called off. |

The command names each table that is open. Fill it again, and then complete and promote any release that is loading.
If the restored origin has given a lost release's name to a new one, the new one stands. A region that served the lost one refuses until the new one is complete, and then serves that.
No rollback or `export --at` reaches a time before the rescue's last change. If the backup was taken while a rollback had stopped the writers, run `freshet rollback --resume-writers` before step 4.

## Queues, disks and memory

The code is [`intake`](../internal/node/intake), [`group`](../internal/publishing/group), [`backlog`](../internal/feeding/backlog) and [`serving`](../internal/feeding/serving).

### Many trainers

The Go and Python clients keep one `PublishToNode` stream to each origin node, for all the groups that it leads.
The parts of a batch that go to one node share a message of about 512 KiB in Go and 1 MiB in Python, in `more`, which takes at most 65,536. The node answers them together, or after 100 ms with those that are done.
While one small entry of a group is being written, the publishes that arrive gather for up to 100 ms, and then share the next. Each still has its own version and outcome.
A node that has heard from 8 or more trainers in the last two seconds works in *epochs*: publishes gather for 0.2 ms for each trainer, and 48 ms at most, and share one sync.

| when | the node | the client |
|---|---|---|
| The node is short of CPU | Feeds what it has acknowledged first, and reads the streams in turn, model by model. It drops a request that has expired, or whose stream has ended | Waits |
| A stream has 64 MiB unanswered, or the node has 256 MiB waiting for its logs | Stops reading, and then serves the streams in turn | Keeps in flight what each group acknowledges in 2 s, from 2 to 32 requests and up to 16 MiB. The rest wait |
| A group takes no entry for a second, or a further 1 GiB waits | Answers `RESOURCE_EXHAUSTED` | Tries again after a random pause, which doubles from 25 ms to 2 s |
| A leader changes | Answers `UNAVAILABLE` | The same, up to 200 ms |

A slow node delays only its own rows. `Submit` blocks only once 64 MiB wait behind full windows, in all groups together. A bulk batch never waits there.
Every batch is published, in order: a newer write does not replace one that waits. To go on with the rows that have been acknowledged, and not wait for the slowest node:

```go
for places, versions := range receipt.Acknowledged() { ... } // in Python, receipt.acknowledged() has 0 for the rows that still wait
```

If the queue is longer than the callers' timeouts, a batch that can no longer make it fails a little before its deadline, and later ones take its turn.

### A killed trainer

A trainer that is killed cannot wait. So each request says when it was sent, in `lifetime_ms`, and **never lands over a row that another writer has published since.**
The Go and Python clients fill that field in. In a plain `Publish`, set it to the milliseconds from now until you will give up.
Without it a request can land until its expiry, so its successor must have the same writer name.

1. The leader refuses a request if another writer has published one of its rows since it was sent. A writer that is opened and then reads the table, as an import does, counts as publishing every row.
   The refusal is `ABORTED`, and its message begins with `overtaken:`.
2. A client that is alive sends the request again at once. That copy lands, but leaves alone the rows that others have written since the refusal.
   It gets a version for each of those that is below the other writer's, as if it had come just before. No host serves that version.
   If another writer has deleted or created one of its rows meanwhile, it is refused again. Further such changes of its rows are then refused as overtaken until the next copy has come, or for some seconds.

So writers that share rows send some requests twice or more, with all that were pipelined behind them, and writers that share none are not refused. A leader remembers the last 10 seconds of each group's writes, up to a million rows.
A request that is slower than that is sent twice if any other writer has published to its table.
For a few seconds after a refusal for rows, a write of a row's present bytes takes a new version in that table and group, even if the table is rounded.

### Disk and memory

A node keeps a checkpoint of each of its groups, and a log, which a start replays from the checkpoints on. How often it writes the checkpoints depends on its disk:

| free room | it writes them each time that it has logged | the log takes up to |
|---|---|---|
| twice its rows, beside the longest log | four times their size, or twice while over 3% of its rows are deleted ones | four times their size |
| twice its rows | twice their size | twice their size |
| less | their size | twice their size, or 128 MiB for a small model |

A folder in memory takes the first line only while the machine has eight times the node's rows to spare.
It keeps old files of the log as `spare-log-*.tmp`, and writes over them. No node changes a file that has a second hard link: it copies the file first, so a backup by `cp -al` stays as it was.
Allow four times the rows that it holds, and as much as those rows again for a member that is set aside. The history for rollbacks comes on top. A node that starts on a nearly full disk deletes the part of its log that its checkpoints cover,
and then writes new checkpoints and cuts the rest, before it takes part.

The node keeps room for its next checkpoints: its largest group, a quarter of its rows, any rows that it has yet to save, and 128 MiB. A group counts with up to 7 MB of version hashes, which no checkpoint leaves out.
The regions' backlogs go into its checkpoints, and into the snapshots that it fetches, only while there is room beyond that. After a restart, rows that were left out cross the link whole.
Below that room the node takes no entries until the checkpoints have cut the log. The trainers of the groups that it leads wait meanwhile, and are told `checkpoints have fallen behind the log`. Give it a larger or faster disk.

A node works on 128 MiB of publishes at a time. More wait, and the Go and Python clients are slowed. Callers of `PublishToGroup` are refused from 512 MiB on.
Plain `Publish` calls, which the node passes on to leaders, get 256 MiB more. Beside that, each open call may be receiving one request.
A node keeps 4,096 streams, and then ends the quietest, which its client opens again.

### Memory

A node's rows and their index take 1.10 times the rows' bytes. An origin node adds up to 5 bytes a row for each region, and about 110 MB.
Each trainer beyond the first 21 lets 3 MiB more of garbage gather there, up to 192 MiB.

All the rest is for rows that wait, and counts against `feeds.memory`:

| for | bytes |
|---|---|
| each row of the model, while any region has a long backlog | 4 |
| each waiting row, once for all the regions that hold the same version of it | 64, and the old value |
| each waiting row and region, on the leader alone | about 45 |

Near the limit a row is *spilled*: its old value gives way to a hash, and it later crosses without a base, at 224 bytes in place of 135.
Late regions give way first, so a region that is cut off can take the others' room until its rows are overdue. No promise is affected.
At the limit a waiting row keeps only two bits, and waits its turn for room, however often it is read. It has no hash either, so a relay that restarts must be sent it
before that relay is verified. Beyond the limit, each feed may take about 128 KB in each partition.

A tight limit costs recovery time. Give feeds at least what `proportional` does.
If a region catches up slowly and `freshet_spilled_rows` stays high, raise the limit or the budget. The lab always runs with `proportional`.

### Disk

| | what it writes | room needed, over its rows |
|---|---|---|
| an origin node | its log and checkpoints: about 1.3 bytes for each byte published, or up to 2.5 while its disk is short of room | see sizing.md |
| a relay | a log of the coded blocks that it applies, and a checkpoint whenever that log is half the size of its rows. So its writes follow the link's budget, whatever the precision | 1.7 |
| a plain host | its rows once, at a clean stop | 1.1 |

### Overload

An overload costs the lookups that hosts have no room for, and ends with its cause. overload.md measures that.

**A reader sends less.** A call *fails by overload* if its lookup's time runs out, or if the host refuses it with `RESOURCE_EXHAUSTED`. So give Go lookups a deadline.
A lookup that had under half of the time that most of its reader's have does not count.

| after such a failure | until |
|---|---|
| The reader halves its calls in flight to that host. Other lookups use another copy, or wait for room, and fail once half of their time is gone | Each quick answer raises the limit by a tenth of a call, and each second doubles it. After 5 s there is none |
| If over three calls to a host have lately failed, it gets no hedge, and no retry of a call that failed by overload | Ten answers or one second make up for a failure. Two seconds make up for any number |

A lookup always moves on from a host that is dead or not ready. It hedges a call after 20 ms for each 4,096 rows of that call, or three times the usual time if that is more.

**A host** reads rows for two lookups for each core at a time, so its feeds keep their share. It drops a call whose caller has gone, with `DEADLINE_EXCEEDED`, and refuses one with `RESOURCE_EXHAUSTED` in these cases:

| the lookup | limit |
|---|---|
| waited for a core behind other lookups | about 50 ms |
| comes from a client with too many unsent answers | All clients share 256 MiB, and none may hold more than is still free. Buffers of 256 KiB or more take at most 512 MiB, with those that are idle or garbage. The connection of one that hoards may be closed to make room |
| is too long | 580 KiB. A shorter one with over 65,536 ids gets `INVALID_ARGUMENT` |

A connection may have 256 calls open, and more wait in the client.
Calls with no request, idle connections and answers that nobody reads cost only the client that holds them.

Watch `freshet_lookup_failures_total{code="ResourceExhausted"}` and `freshet_lookup_unsent_bytes`, and leave a host memory for an overload.

### When a host turns to the other relay

The other relay of a partition stands by. A host turns to it when:

- it says that it imports;
- the importer's connection breaks, or is silent for 1.5 s;
- the importer's rows have come too slowly for 20 s, as from a sick relay;
- the host is behind the importer, and none of its partitions has caught up with that relay in the last 80 s.

It goes on from its position, with no comparison. A host that was ahead of that relay keeps its rows.

## What status can show

The code is [`status`](../internal/node/status).

### How read staleness is estimated

Regions report a sample of their lookups to the origin. From each report the origin picks rows in proportion to their lookups. A row counts as fresh if the origin has nothing
to send for it, and otherwise as old as its oldest unsent change. Status shows the mean over a tenth of the staleness target, and over at least 10 s.

- It counts only the wait at the origin. The trainer's own lag is under `MIRROR`. Time on the link and inside the region is left out.
- It is too high while a backlog overflows `feeds.memory`, because some rows then share the age of the oldest.
- Dense layers have no figure. Neither has a region that is cut off, or whose link back is too thin for reports.
- A region that is fed through another has no figure. Its lookups count towards that other's.

### With many tables, or a thin link back

A relay's report has room for the lookups of eight tables. It has room for fewer if its connection to an origin node has under 154 kbps, and for none under 20 kbps.
If more tables are read, each report draws some at random, and status keeps a table's last figure for up to 10 minutes. With 1,000 tables a figure is about two minutes old, and may come from only some hosts.
On a link between two regions, each relay reports only the eight largest parts. The metrics have none of these limits.
