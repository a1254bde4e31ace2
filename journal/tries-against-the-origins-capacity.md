# Tries against the origin's capacity, packed entries and moved rows

A model that wrote none of this code recorded what clients sent and got back, and checked the record against the four promises. All runs were on one machine, with ten cores.

## What broke

- [1000](bugs/1000-refused-rows-reported-as-published.md): a retry at capacity reported refused rows as published. Fixed.
- [1001](bugs/1001-relays-clocks-set-right-first.md): the argument of bug 912 left out the relays' clocks, and a simulated host served past the bound. Fixed.
- [1002](bugs/1002-contended-deletes-never-catch-up.md): writers that delete each other's rows never caught up after a change of leader. Fixed. We first blamed the capacity, but it happened without one too.

## What held

| run | faults and operations | checked |
|---|---|---|
| 5 origin nodes, 32 trainers, 150,000 rows a second and bursts of five times that | kills, a pause, a silent death, a slow node that shed its groups, and a restart of all | 55 million writes and 12 million answers |
| 4 origin nodes at their capacity, with shared rows and 30% deletes, three runs | mass deletes, kills and pauses of leaders, a drain, a rebalance, a release that was imported and aborted | 10 million writes, 26 million answers, and 3.6 million refused rows, none of which was served |
| Three rollbacks in those runs, each of a mass delete | a node was killed during each | every row was restored bit for bit |
| The audit's `rollbacks`, seed 41002 | 13 losses of power and 6 rollbacks | 20 million answers |
| A TorchRec mirror of raw ids at its capacity, 25 flushes | evictions kept making room | the origin had exactly the ids with slots, less those in the `CapacityError`, and their weights |
| An import past the capacity, also into a new release | none | it failed and named the cause, no host answered from the table, `complete` and `promote` refused, and a second import finished it |

The three runs at capacity came after the fix of 1000, and the last of them after that of 1002. The relays' memory fell by half after a mass delete, so rows were moved under load.
No run lost power while at capacity, and none showed that history's files were written over when the power failed. The first run's warnings had not cleared 30 s after its faults, and we did not look into that.

## Left as it is

The first two were [mended later](the-audits-false-alarms.md), and so was [the third](bugs/1130-release-past-the-capacity.md).

- **The audit can raise a false alarm after a resume.** `clocks` failed `published` on seed 41001. The logs show that one `freshet resume` raised two eras, as it may: it asks again until a quorum has its word. The checker allows one era for each command.
  With one more allowed, the whole record held. The checker is unchanged. A replacement that is as strict would count the resumes that the origin has logged.
- **The audit takes a Python reader's word for the partitions that a host refused,** where it overhears a Go reader's calls. So a reader that misread the list would be excused, though only for the moment that the checker allows any refusal. The reader's own test checks the list.
- **`release create` compares a release with the nodes' memory, and not with the capacity.** An import that does not fit then fills the origin, which refuses the live trainer's new ids too until the release is aborted.

The audit's record of a failed rollback is as strict as before: the failure is itself a breach, and only the export's values are explained by it. The origin's unit tests that were changed lost no strictness.
