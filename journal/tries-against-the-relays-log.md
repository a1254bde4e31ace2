# Tries against the relays' log

A model that wrote none of it tried to make a host serve a missing, old, unpublished or backward row, or refuse needlessly. It found no wrong row, and [one outage](bugs/890-slow-host-lags-in-the-log.md).
All runs were on three to seven busy cores, so they say little of how fast hosts catch up.

## What held

| run | what it had | result |
|---|---|---|
| The audit's `audits`, `tangle`, `falling-behind`, `both-relays` and `crash-loops`, on seed 89001 | 335 faults, with meshes, three relays and joint audits | 50 million rows checked, and no breach |
| `tables` and `upgrade-in-chaos` from `cce6a6c3`, on seed 89002, with the fix | drops, old folders, and losses of power | 26 million rows checked, and no breach |
| Two recorded runs of 400,000 rows, at 40,000 rounded and 25,000 exact rows a second, on full links, with an audit every 6 s | Relays died in turn, during fills and while a host was paused or ahead. Some came back on old or empty folders | 17 million answers, and no breach. Four of 11 phases were not back to normal within 40 s, with every core busy. Lookups were refused only in the two that emptied all hosts and harmed both relays |
| About 70 new seeds of three simulations of faults | The log was cut to 4 KB, an image's blocks to 3 rows, and ranges to 8 rows. Otherwise few of their sessions could fall off the log or be surveyed | No failure |

A block of which a row was skipped also replays from a relay's folder, as plain rows or as planes.

## Changed tests

- `cpu_test.go` now counts the rows of a block in planes, which it had taken for none. That is stricter.
- The simulated network tells a relay exactly when its intake is behind. A real relay has to infer that in `link/session.go`, so the simulation does not show that rationing begins when it should.
- Six scenarios' transcripts lost a comparison, or have a message later. No lookup's answer changed.
- The other changes to the tests of `feed`, and to four mutants, only follow new names.

## Not tried

The lab's `relay-failover` and `tangle`, flipped bits in real processes, and a real override or change of relays.
