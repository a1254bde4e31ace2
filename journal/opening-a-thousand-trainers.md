# Opening a thousand trainers

The target is that 1,024 trainers open within 10 s in the full shape. **It is missed: they take 14 to 25 s.** At first none opened. A storm of handshakes was removed, and then storms of syncs and of announcements.

`BenchmarkIntakeOpen` now runs 64 trainers in each of 16 processes, under TLS. Each also publishes a batch, so work that opening only puts off is counted.

## The storm

A trainer dialled every node to ask for the tables, and again to watch it. It gave a connection up after 4 s without an answer, the handshake included, and dialled again 100 ms later.
A handshake took about 2 ms at each end. All shared the cores, passed their timeouts together, and began again.

These runs had 12 origin nodes, 48 groups and all trainers on four cores of a busy machine. Each row is one run, and adds to the one before.

| change | trainers | outcome | dials for each |
|---|---|---|---|
| none | 1,024 | none opened in 40 s | 45 |
| ask one node first, begin four dials at a time, back off with jitter | 128 | 13.2 s | 16 |
| | 256 | 111 opened in 60 s | 113 |
| | 1,024 | 1 opened in 60 s | 72 |
| **give a handshake 10 s** | 256 | **14.3 s** | 15 |
| | 640 | 565 opened in 70 s. Over 6,000 working connections were dropped for silence | 51 |
| let the limit on silence follow the node's pace | 640 | 426 opened. Such drops left the list of common endings, but more handshakes timed out | 51 |
| wake calls that wait for a leader, in place of polling; double the wait before another node is asked | 640 | 317 opened | 48 |

The last two changes showed no gain in trainers opened, and the count fell. They are kept because they remove needless work. The guess that polling took the cores was wrong: the profile stayed flat.
A node had a fifth of a core there.

| not built | why |
|---|---|
| Open through one node, and dial the others later | Every batch goes to every node, so the first publish would pay instead. |
| Resume TLS sessions | A session would outlive its certificate, and nodes would have to share keys. |
| Pass redials through the window too | Nodes behind a cut would keep a node that is back waiting for its turn. |

## The full shape

`go test ./bench -benchtime 1x -bench IntakeOpen -open-timeout 35s`, with 312 nodes and all trainers on 32 otherwise quiet cores.

| commit | outcome | dials for each trainer |
|---|---|---|
| `09d9d624` | none opened. They waited for connections | 141 |
| `520dbc8b` | none opened. The one error that was kept said that no node led a group | 27, of a least possible 25 |
| `520dbc8b`, twice more | stopped after 75 s, with no output | |

The cores were about 90% busy over each whole run, its start and stop included.

## What one opening costs

| | for each trainer | for 1,024 |
|---|---|---|
| connections, each with a handshake | 25 | 25,600 |
| requests of its own: an epoch, and an opening for each group | 97 | 99,328 |
| questions from nodes to group 0 | 24 | 24,576 |
| checks of the epoch in group 0 | 1 to 25 | up to 25,600 |
| announcements a second, from then on | 24 | 24,576 |

Each request, question and check is a part of a Raft entry. Those that arrive together already shared an entry and a sync. Entries and syncs were not counted.

A handshake takes 1 ms at each end, and TCP and gRPC about 1 ms more, so the connections alone take 75 core-seconds. The idle shape leaves 20 of 32 cores, which makes a floor of about 4 s.
The best run used about 250 core-seconds above idling, its first batches included.

## The profiles

`perf record -e cpu-clock -g` around the benchmark's binary sees all the processes at once. These shapes ran on five cores of a busy machine, once each.

| cause | seen | change | gain |
|---|---|---|---|
| An opening gives every group a new version. Each leader seals that for every relay, and the relay replaced and synced a file for each frame with a seal, though no row waited. That is up to 48 times a second on each of 192 relays. | 17% of all CPU under one trainer, with 6 origin nodes and 96 relays | A relay saves when a frame waits, and otherwise about once a second. | The first four rows together: 320 trainers on 12 nodes opened in 9.8 s, against 11.5. Not measured alone. |
| New connections grew the heap, and `headroom.Gather` moved it all into huge pages in one go. | 6.8% of all CPU. That it also stalls heartbeats is a guess. | It rests three times as long as each move took. | under 1.5% in the same shape |
| A trainer sent each opening as that leader's connection came up. So the nodes' questions came apart, and group 0 checked the epoch for each. | by reading | The Go client waits for all leaders, and sends one message to each node. | not measured alone |
| At each announcement a client chose the way to every group again. | by reading | Only for the groups of which there is news. | not measured alone |
| **Each election changes what every node reaches, so every node sent all 96 terms to every trainer.** That starved more leaders. The earlier guess was right. | 21% of all CPU in a collapse, with 640 trainers on 12 nodes and 96 groups | Such news alone rests for 10 ms for each watcher, up to 10 s. A node's own terms and the grids go at once. | From 149 trainers published in 35 s, with 46 leaders lost, to all 640 in 26 s with none lost. |

In the full shape on 32 cores, three runs each, in order:

| code | opened after, s | published after, s | leaders lost | CPU of the origin, s |
|---|---|---|---|---|
| all but the last row, cut off at 35 s | only 22 opened; 25.7; 20.9 | only 17; 28.1; 22.1 | 65; 10; 6 | 506; 330; 265 |
| the same, and opening through one node | only 22; only 1; all, at a time not kept | only 13; only 1; only 981 | 104; 89; 1 | 567; 546; 439 |
| **all five rows, `6166d96f`** | **25.4; 18.1; 14.2** | 25.9; 18.6; 14.6 | 6; 2; 2 | 293; 198; 160 |

The first two rows alternated on one machine, whose cores waited 17 to 52 s for their host in each run. The last ran on another, which waited 9, 0.4 and 0.3 s.
So part of its gain is the machine's, and three runs do not show that it can never collapse. Nothing limits how many openings are under way.

### What it costs

- A trainer that is cut off from a new leader finds its way round up to 10 s later, in a cluster of a thousand trainers.
- A relay that crashes may lack the last second's seals of groups that it does not import. So it cannot testify to versions that it never took in. No row or mark is taken in before its seal is saved, as before.

### Opening through one node, which lost

`192f4a27` kept the connection to the first node. A trainer that had not opened after half a second also had that node take its epoch and open it in every group, by an `OpenWriter` with a stamp. `54f4e057` removes it.

The guess was that openings would then finish ahead of the handshakes. They queued behind them all the same, and the added work came just when there was least room: each request crossed another hop, and each first batch was refused once for want of its leader's clock.
An earlier form, which waited for a watch, took 14.5 s against 9.8 in the small shape.

It was also wrong. `checkWithinModel` stops at the first message that has a writer, so a certificate for one model could fence another's trainers through the stamp. `TestATrainersCertificateCanBeLimitedToOneModel` caught that.

### What is left

| | why it was not done |
|---|---|
| Send small batches through one node too, and dial the others only for large ones | It alone removes the 25,600 connections. It needs `PublishToNode` to pass requests on. |
| Announce less often than once a second | Clients would notice a cut later. |
| Remember group 0's newest version for a term, in place of checking each epoch | A leader records an override within its term, so the era can change. |
| Have the Python client send its openings together | It gains only the changes to the nodes. It was not measured. |

## After the rebuild

**Why the full shape gave no output.** It was slow to start, and the benchmark prints nothing until its end. Before `freshet init`, every origin node refuses every other's watch. The watcher then hung up, and shook hands again within half a second.
Handshakes were about 30% of the profile while 32 nodes started on four cores. Those are the cores that the nodes need to answer `init` in time.

A watcher now asks again on the same connection, for up to 10 s. Those 32 nodes and 8 relays were ready after 16 s, against 29, in one run each.
Relays that have no cluster id still shake hands with every origin node each second, which is 4,608 handshakes in the full shape. **The full shape was not run again,** so these are causes of its slow start, but perhaps not all.

These runs had four cores of a busy machine, whose speed wandered by half. The full shape has 3,072 pairs of a trainer and a node for every four cores.

| origin nodes; other nodes; trainers | pairs | change | all published after, s | leaders lost |
|---|---|---|---|---|
| 8; 2; 512 | 4,096 | | 6.7 | 0 |
| 8; 24; 384 | 3,072 | | 13.3 | 0 |
| | | every epoch lasts 192 ms | 12.6 | 0 |
| 12; 36; 256 | 3,072 | | not in 30, twice | 33; 4 |
| 12; 2; 640 | 7,680 | | 20.6; 20.0 | 0; 0 |
| | | announce every 3 s | 20.9; 24.1 | 0; 8 |
| 12; 2; 1,024 | 12,288 | | 27; 32 | 4; 13 |
| | | only two handshakes compute at a time, in `8c9ee4ef` | 31; not in 40; not in 30 | 4; 26; 20 |
| | | one dial at a time | not in 40, twice | 47; 46 |

A pair costs 6 to 10 ms, with a flat profile, and none of the four changes gained anything. Handshakes in turns made up to half as many dials again, probably because more of them timed out in the queue.
Leaders are lost when a node's process gets too little of the cores that it shares with the trainers and the regions. Whether that happens to nodes with their own cores is not known.

### With 128 nodes and 384 groups

| what grows | cost | change |
|---|---|---|
| A new grid changed what every node had heard from group 0, so each sent 384 terms to every trainer | 131,072 messages for each grid | Only the leader of group 0 tells of it at once. A trainer that is cut off from that node hears up to 10 s later |
| Each of those was encoded for itself | 120 µs | It is encoded once, and copied in 2.4 µs |
| The judge merged 128 nodes' ages of 384 groups in maps, under the node's lock | 2.4 ms a second | Slices take 0.3 ms |
| Every node asks group 0 about every opening | 131,072 questions at once took 4 s and 700 MB, on three nodes in one process | None. We guessed that they could fill the room which the leader needs to check an epoch, and deadlock. Pausing the group for 2 s did not bring that about |
| Every node sent 11 KB of vitals as JSON to every other, each second | Decoding JSON was 3% of an origin node's CPU at the full rate | The ages travel as varints. A report with only those takes 2.3 KB and 69 µs, and took 8.7 KB and 234 |
| Founding asks every node about every group that has no leader | 4,400 questions a second on each node, for 3 s, in the simulation | None |

## Tests that changed

`api/testdata/publisher_scenarios.json` now drives both clients' lanes, backoff and limits on silence. Its 15 scenarios include every case of `client/lane_answers_test.go` and `test_lost_answers.py`, which were deleted.
`TestTrainersOpenTogetherAndGetABurstThroughWithANodeDead` is the burst's twin. With 32 trainers it is too small to fill a node's intake.
