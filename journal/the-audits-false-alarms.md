# The audit's false alarms, and a check that trusted the reader

Two checkers had accused the product wrongly, and one had become weaker. A model that wrote none of the product's code replaced all three. Another has since [read the replacements](a-second-reading-of-the-checkers.md).
Each run below had two cores.

## A Python reader's refusals

`partial` and `failover` excuse a reader for 1.5 s if a steady host has refused it. The question is how the audit knows that one did.

| evidence | a reader that invents refusals | a sound reader, in `python` on seed 90012 |
|---|---|---|
| The error's text, as at `cce6a6c3` | **Passed.** | **5 false alarms,** because the text names only one of the partitions that a host refused. That is [bug 913](bugs/913-python-names-one-refused-partition.md). |
| The error's `ready_partitions`, from `b71479a8` | It would pass too, by reading. | Not judged again. |
| What hosts sent, overheard in `grpc` and `ssl` | Caught, 13 times. | Held. |

In each column, one record was judged both ways. The planted reader failed one lookup in 200, and said that every host had refused every partition.
In the sound run, the reader's errors named a host's refusal 1,043 times, and each had been overheard. 671 refusals were overheard on direct connections.

We had expected to go back to the text, but that is the reader's word too. So the new check is stricter than the oldest wherever the reader is at fault.
It excuses one thing that the oldest did not: a partition that the host itself left out of its offer, without naming it. The Go reader's check always has, and without it a sound reader fails.

`failover` also took the word of the Go reader whose calls are overheard, and no longer does. Two things are still taken on trust, for those 1.5 s: that an answer came too late, and the refusals of the Go reader on direct connections.
A proxy between reader and hosts would be further outside. It was not built, since it would hide from the reader how a connection fails.

## One resume, two eras

**The checker was wrong.** `clocks` held when seed 41001 was played again, with one era. So the new scenario `resume-interrupted` kills an origin node as soon as it logs a resume.
The command then asks again, as it must: the operator's word is not in the log, or a backup would have it. One command began two eras in each of the first run's three rounds.
On one record of seed 1110, the old rule broke `published` 31,143 times, and `fencing` 26 times by blaming the wrong writes. The new one held.

| rule for a further era | verdict |
|---|---|
| Allow one more for every command. | Looser everywhere. |
| Allow one for each resume that the origin has logged. | It would pass a leader that resumes twice for no reason, and accuse one that is killed between its entry and its line. |
| Also require a second leader or a restart, and allow one for each killed node. | It allowed 11 eras in a run that began 5. |
| Allow a killed node's only if the logged eras have a gap. | Chosen. `TestOneCommandRaisesAFurtherEraOnlyInAGroupThatLostItsWord` has its cases. |

One false alarm is left in principle: a leader that stays up, but whose first entry commits only after its call has timed out, logs just the second. No run has shown it.

## `/readyz` beside other models

**The checker was wrong.** The manual says that a host passes while any of its models is ready, and `lifecycle` has two that the audit did not ask.
It now asks each before and after a probe. The old check also held a host to its wait for every model after a start, though only by accident. The new one does so on purpose, in `two-models` too.

`lifecycle` held on seed 101077. Hosts answered for another model 43 times while they refused `base`, but none passed a probe then, so that run does not show the alarm.
A throw-away scenario then restarted one host on an overloaded link, and another behind a cut. With twice the budget, the first caught up too soon to show anything.

| program | probes that passed for another model, each a breach under the old rule | breaches under the new |
|---|---|---|
| The product | 50 | 0 |
| One that is ready though no model is | 54 | 66. Those printed were of the host behind the cut. |

`two-models` held on seed 1112.

## `converge` in `large-layers`

The failed run's record was not kept, and the seed held when it was played again, in 207 s. So **that failure is still not traced.** Its message is that of [four earlier ones](runs-of-the-audit.md#the-whole-audit-at-f99573ec), of which one was traced.
There the audit's own sweep of the origin was so slow that a partition got one read in the last 3 s, where cores with room give it three.

The sweep now makes up those three reads for a partition that has not answered, each with the same limit of 1 s, and the timeline says why any failed. So a busy run gets the tries of a quiet one, and no more.
No run has needed them yet.

## The previous version

The upgrades now begin from `cce6a6c3`. With that, `upgrade` held on seed 1111, and `upgrade-in-chaos` on 1112. `planted` caught all 48 false entries.

## A second reading of changed tests

These had changed since `dbe9fe4c`, and only their authors had read them. The verdicts are by reading, with no bug planted.

| test | change | verdict |
|---|---|---|
| The fixture `shedder` | A node on trial leads one group, and not all four. It also reports the groups that it awaits. | As strict. Both follow `group/fitness.go`. A trial comes only after sickness, which the older tests either forbid or end at. No assertion changed. |
| `TestOnlyManyTrainersRaiseTheGarbageAllowed` | 1,024 trainers allow 512 MiB, and not 256. | **Weaker, and mended.** That case had pinned the cap, and the product no longer has one. Only the port's 4,096 streams bound it, at 2 GiB, which the test now pins. The product's limit is eight times what it was. |
| `passedOn` | It compares the blocks' lengths, and not their addresses. | Stricter. The block is now always a copy, so the old check could not fail. The new one fails whenever the old did. |
| `BenchmarkFill` of `feed` | Its blocks give the table's size. | It asserts what it did, and `fill.go` does send that size. Its figures from before `d58c354a` are of another input. |
| `TestTheRecordAgreesWithAPlainList` | The record forgets after 250 ms, and its numbers wrap round. | **It covered less, and is mended.** The comparison is the same, but the record held only a quarter of the rows, so its chains were shorter. Both cases now run, and pass. |
| `watches_its_scores` | Its `assert` became a bounded window. | Stricter. The `assert` checked only the helper's own list, and kept its numbers from being judged. The test's comparison of scores is unchanged. |
