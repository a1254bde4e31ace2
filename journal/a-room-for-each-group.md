# Each group has its own room in the intake

**The problem.** A request holds its room until its group answers. Three rooms were shared by all groups, and a stream waited for each of them. So [one stalled group stopped its leader's others](bugs/1341-stalled-group-stops-its-leaders-other-groups.md).

**The rule.** A shared stream never waits for one group. A group may hold as much of 256 MiB as is still free, and always 4 MiB. Beyond that its requests are refused with `RESOURCE_EXHAUSTED`, before their rows are copied. All groups together never hold more than 512 MiB.
Requests whose checks wait, as behind a `max_move`, have shares of a second room under the same rule.

| option | why it lost or won |
|---|---|
| Equal fixed parts | A node that leads 128 groups would give a hot one 2 MiB, with the rest unused. |
| As much as is free, of the old 128 MiB | A trial cut the sound groups' wait from 35 s to 0.1 s. But a lone group gets 64 MiB, which is just the window, so plain overload would meet refusals. And groups that stall one after another halve the rest each time, so eight leave 0.5 MiB. |
| Wait in the second room, and refuse only past that | That is one larger room with more states, and a request that has waited is encoded twice. |
| Refuse a group that has been silent for a second | It needs a clock, misses a group that is slow and not silent, and a burst fills the room within that second. |
| **As much as is free of 256 MiB, with a least share** | Chosen. A lone group has the 128 MiB that it had before. |

Only the trial and the last were built.

**A wrong guess,** in the first design: that a client sends a group at most a quarter of its stream's 64 MiB, so that the stream is safe. Four stalled groups fill it, and so does one whose lane has sent its window four times, or a single dense layer.
Dropping that room was not right either, since it is what slows a lone importer of large rows without a refusal. So a request counts there for half a second, and again once its answer waits to be sent. Stalled groups can hold a stream up once, for 0.6 s.

**Order.** A refusal for room is like any other. It is answered after its call's earlier requests, it ends the call, and `after` keeps out whatever was sent behind it. It comes before the request is judged, so it names no rows and spends no ticket.

**What refusals cost.** A lane pauses for up to 2 s after one. It used to send its whole window again, of up to 32 parts, all in vain behind the first. Now it sends one part until the next acknowledgement, in Go and in Python.
Once the group recovers, a refused trainer is up to 2 s late in noticing. A stream of `PublishToGroup` carries one group, so it still waits.

## Measured

These ran on three cores of a busy machine. While one group stalled, a publish to its leader's sound groups took at most 0.4, 0.3, 0.2 and 0.1 s in four runs of 40 to 75 s, as did one to any other leader. Before, it waited 35 s.

Plain overload should meet no refusal. So twenty trainers offered three nodes parts of 4 MiB, at about eleven times what they could take, in turns. Neither version refused a request or failed a batch.

| | MB a second, in two runs |
|---|---|
| `bbf1eae2` | 59; 76 |
| with the shares | 68; 70 |
| and with [joined repeats](bugs/1344-stalled-group-logs-its-rows-twice.md) and [the mended window](bugs/1681-a-window-grew-on-a-flattering-round-trip.md) | 74; 74 |

The bytes that refused trainers send again were not measured.

**What is left.** More than 64 stalled groups on one node, or five that each hold a dense layer of 64 MiB beyond the shared room, can reach the 512 MiB. The other groups are then refused too.
A trainer's own 64 MiB are still shared by its lanes, so `Submit` blocks in the end if a group stays stuck.

## Tests that were replaced

- `TestIntakeFirstHoldsBackAndThenRefuses` tested the shared wait. `TestAStreamOfOneGroupFirstWaitsAndThenIsRefused` has its wait, its refusal and its check that all is given back, and `TestAllGroupsTogetherAreBounded` has its limit.
- `TestAStreamThatIsFullTakesNoRoomFromOthersWhileItWaits` fills its stream with two requests, since one now counts for at most half.
