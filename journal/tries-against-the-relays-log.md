# Tries against the relays' log

A model that wrote none of it tried to make a host serve a missing, old, unpublished or backward row, or refuse needlessly. It found no wrong row that the feed caused, and [one outage](bugs/890-slow-host-lags-in-the-log.md). One run of the audit failed at the origin.
All runs were on three to seven busy cores, so they say little of how fast hosts catch up.

## What held

| run | what it had | result |
|---|---|---|
| The audit's `audits`, `tangle`, `falling-behind`, `both-relays` and `crash-loops`, on seed 89001 | 335 faults, with meshes, three relays and joint audits | 50 million rows checked, and no breach |
| `tables` and `upgrade-in-chaos` from `cce6a6c3`, on seed 89002, with the fix | drops, old folders, and losses of power | 26 million rows checked, and no breach |
| Two recorded runs of 400,000 rows, at 40,000 rounded and 25,000 exact rows a second, on full links, with an audit every 6 s | Relays died in turn, during fills and while a host was paused or ahead. Some came back on old or empty folders | 17 million answers, and no breach. Four of 11 phases were not back to normal within 40 s, with every core busy. Lookups were refused only in the two that emptied all hosts and harmed both relays |
| About 70 new seeds of three simulations of faults | The log was cut to 4 KB, an image's blocks to 3 rows, and ranges to 8 rows. Otherwise few of their sessions could fall off the log or be surveyed | No failure |

A block of which a row was skipped also replays from a relay's folder, as plain rows or as planes.

## What did not hold

**`together` failed on seed 89003,** and was not run again. Three origin nodes lost power within 10 s, around a rollback's start and while group 1's seats were being moved.
The rollback [failed part way and said so](../docs/rollback.md#history), since only one node had kept that group's changes from some moment on. Each later try was refused for that, and asked for `--trust-one-copy`, which the audit does not give.
The audit then reported `hang`, and `published`, `absent`, `scan` and `fencing` too. The first wrong answers that it lists come just as that rollback ran, and some are the origin's, so they are probably restored rows of a rollback that it never recorded.
That was not checked row by row, and does not explain `fencing`. Nor was it found why the other copies of the history were lost, or whether `cce6a6c3` keeps them.

**`bench/shard faults` at 50,000 rows a second was cut off** in its last check, on seven overloaded cores, and gave no verdict. Hosts had caught up 4.3 s after the pause, 0.45 s after a relay's death and 7.2 s after its return.
After the crash of all hosts they had not within the 60 s allowed.

## Changed tests

- `cpu_test.go` now counts the rows of a block in planes, which it had taken for none. That is stricter.
- The simulated network tells a relay exactly when its intake is behind. A real relay has to infer that in `link/session.go`, so the simulation does not show that rationing begins when it should.
- Six scenarios' transcripts lost a comparison, or have a message later. No lookup's answer changed.
- The other changes to the tests of `feed`, and to four mutants, only follow new names.

## Not tried

The lab's `relay-failover` and `tangle`, flipped bits in real processes, and a real override or change of relays.
