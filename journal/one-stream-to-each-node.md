# A trainer keeps one stream to each node

## The problem

A publisher kept a gRPC stream for each group, and every group's leader asked group 0 about every opening on a further stream.
A port holds 4,096 streams of a method and evicts the quietest, and clients retried every 25 ms. So 1 of 256 trainers opened on 48 groups,
and 384 trainers stayed near 1% of their rate after a burst. Each request, of about 21 rows, also took a Raft entry of its own.

## The options

| option | verdict |
|---|---|
| Raise the limit on streams | Not built. Goroutines and the questions to group 0 still grow as trainers × groups |
| One request for each node, which the node splits | Not built. It would cost least for a row, but sequences, retries and expiry are by group, and leaders move between retries |
| Numbered calls on one stream | Chosen. Both clients keep their lanes, and with them the reasoning about order, fences and expiry |

- **A merged entry is a list of ordinary entries.** Each part has its own version and outcome. One version for all would save commits, but two writers of one row would then tie.
- **A refusal waits for its call's earlier answers.** If it overtook them, the lane would start again before its oldest part was acknowledged, for ever.
- **`PublishToGroup` does not merge.** It stops at the first request that it cannot propose, which a queue cannot promise. Detours still use it.
- **A lane that stalls ends only its call.** The stream ends only if no call has had an answer for 10 s.
- **Watchers get `unchanged`.** Otherwise 1,024 trainers would each decode 24 maps of 480 terms a second. Only Go asks for it.
- **A cancelled Go publish is followed by a probe,** a publish of no rows under a later sequence. Its answer shows that the cancelled one cannot land. Before, a lane whose stream broke sent nothing more, and waited 10 s for the expiry.

## What failed

A node first kept group 0's word on an opening for 5 s. `TestAGroupThatLacksAWritersLastOpeningLetsNoReplacedTrainerIn` failed: a replaced trainer was let in on the old answer.
Now only a question that is under way is shared.

## Figures

`go test ./bench -benchtime 1x -bench Intake`, with 48 groups. Three nodes and all trainers shared four cores of a busy machine, so the figures are rough. Every run is listed.

| | before (1b00727a) | 6954ebe5 | heads without reflection | and one copy fewer |
|---|---|---|---|---|
| 1,024 trainers open | no result in 75 s | 8.7 s | | |
| 4 × 64,000 rows, origin µs a row | 8.3 | 6.9 | | 7.8 |
| 256 × 1,000 rows | no result in the time allowed, even when opened four at a time | 13.7 | 16.4, while profiled | 14.7 |
| rows a second before, in and after a burst | not run | 47,600; 195,700; 49,100 | | |

The burst took 478 MB in the larger node. The last two changes gain less than the noise. Merging was not measured apart from the shared stream.

Small batches cost 1.9 to 2.0 times as much as large ones, against a target of 1.5. The profile is flat: applying 25%, system calls 21%, the collector 15%.
The next things to try are several requests in one gRPC message, and a writer's record that is not hashed four times for each publish.

With 12 and with 24 nodes, the opening of 1,024 trainers gave no result within 45 and 55 s on those cores. The cause was not traced. The run with 24 also needs more than the 20,000 descriptors that the process had.

## Tests that changed

None was deleted. These keep their assertions, and their stand-ins now speak `PublishToNode`: `client/lane_answers_test.go`, `TestAPublishThatIsPassedOnTwiceLandsOnce`,
`test_lost_answers.py` and `test_damaged_rows.py`. A fault of "the first stream" is now one of the first call. The stand-in of `test_fenced_lane.py` gained `is_detoured`.
