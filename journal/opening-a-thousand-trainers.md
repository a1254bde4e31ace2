# Opening a thousand trainers

The target is that 1,024 trainers open within 10 s in the full shape. **It is missed.** A storm of handshakes was found and removed, and something else then fails.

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

The cores were about 90% busy over each whole run, its start and stop included. This was not profiled. The guess is that starved nodes lose their groups, that each change of leader is announced to 24,576 watches with all 96 terms, and that this keeps them starved.
Next, profile that run, find the largest `-trainers` that passes, and try announcing only the terms that changed. Group 0 also takes up to two entries from each node for each opening.

## Tests that changed

`api/testdata/publisher_scenarios.json` now drives both clients' lanes, backoff and limits on silence. Its 15 scenarios include every case of `client/lane_answers_test.go` and `test_lost_answers.py`, which were deleted.
`TestTrainersOpenTogetherAndGetABurstThroughWithANodeDead` is the burst's twin. With 32 trainers it is too small to fill a node's intake.
