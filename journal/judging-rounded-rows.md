# Judging rounded rows

**The problem.** The lab used to know a row's published bytes from its fp32 weights alone. With a grid that moves, only the trainer's client knows them,
and the lab must not take that client's word for their being right.

**Where the latest value comes from.** `served_error` needs it for every stale answer.

| option | verdict |
|---|---|
| round again with the client's code, from a grid kept for each row | the lab would judge the code by itself, and would record what should have been published, not what was |
| keep the bytes of every row | half as much memory again for the model, also in the exact runs of 20 GB |
| keep the bytes only for tables that are not exact | chosen |

**Most answers are not decoded.** `total_error` is not zero for a fresh row, as `served_error` is. But it is then just that row's rounding error, which the lab works out once,
when it checks the publish, and keeps in four bytes. In one pair of exact runs on a crowded machine the lab took 15% more CPU than before, and the same memory.

**A publish has three moments.** A row's state is opened under the outbox's lock, so that a later hand-over supersedes it. Its bytes are filled in when the client has rounded them.
When the publish ends, a value equal to the last one is taken out again, and the last one is fresh once more. Until then an answer counts as stale, which errs against Freshet.
After a failed publish of another value, the old value may be a change or not, so both versions are accepted.

**A check that could not fail.** In every workload all rows had the same size, so no step within an eighth of the table's RMS was ever too coarse for one of them.
`small-rows` has rows that need their finer step.

**What was seen to fail.** Ten planted bugs in `lab/traffic/rounding_test.go`. And the real system, in the minutes when its client rounded but its origin did not yet skip unchanged rows:
3,424 `unchanged` violations in four minutes of `small-rows`. With a step of 2^-11 at speed 1, the lab read 52 bytes a row and a `total_error` of 3.1e-6, where the first trial had 52 and 2.9e-6.

**Expectations that assumed a backlog.** `storm` and `cold-region` allowed the other regions a rise of a tenth. With `auto` that is a hundredth of a second, so it gets half a second instead.
`starvation` and `overload` required hosts to drop out, which rounded rows may avoid. If they do drop out, the warning must still come first. The limits for exact precision are as they were.
