# Tries against tickets, and the order of batches

A model that wrote neither change read [tickets](tickets.md) and [the order of a publisher's batches](the-order-of-a-publishers-batches.md), and tried them on real processes. It found no lost row and no wrong answer.

## Finds

- [1530](bugs/1530-handler-that-joins-a-worker.md): a signal's handler that joined a worker thread made that thread's publish time out.
- [1531](bugs/1531-tickets-lapse-under-overload.md): under overload, tickets lapsed before they were used.
- [1532](bugs/1532-plain-publish-takes-a-copy-for-each-group.md): a plain `Publish` could take a copy for each group.

## What held

- **Four random runs of a whole cluster,** with four to six more writers on the same rows. They had kills, cuts, lost disks, killed trainers, deletes, a `ttl`, the capacity, rollbacks, exports and two rescues. The checker saw 1.3 million acknowledged rows and 30,798 put-backs, and no wrong one. The Python readers did not start in these runs, since the test had moved the binary away from its C library.
- **A fifth run, twice, after the fixes** and with those readers, had no wrong row. Both times it reported that the C reader was never answered again. That was the test's own fault: it opens each new release with the relays' first addresses, and all of those had been replaced.
- **An upgrade from `4783cbfe`** with a real checkpoint, made while three batches in ten yielded rows. All 3,000 rows kept their bytes and versions. That version's Python client then contended on the new origin, all three nodes were killed, and the origin and the host still agreed.
- **A bulk batch and a bulk dense layer that were wholly overtaken** in Python. Each returned the later batch's versions.
- **6,497 handlers that published,** at random moments, beside three other threads.
- **Three records of the audit that had broken P2 and P3** before it knew the put-back. All hold now, with 126, 501 and 1,008 put-backs.

## The tests and checkers that changed

| what | verdict |
|---|---|
| The audit's put-back | It allowed one thing too many: a value could come back after a delete at whose very version a host had said "not found". That is now a breach. After a write with no answer it allows a put-back at any later version, since it cannot know better |
| The tester's checker of whole records | It has the same rule, and still that leniency for deletes. It is stricter than before about repeats |
| `racing_test.go` | Two expectations now name the put-back's exact version. The third must accept either of two overlapping writes, but only at the newest version or the next. They are as strict as the new promise allows |
| `judge_test.go` | The tests that are gone were of yields, reservations and rewrites. Starvation, openings, pipelines and repeats each still have one |
| `late_publish_test.go`, `late_writes_test.go` | As strict. The failure under load came from cases that shared a row, which they no longer do. It passed four runs of four with the race detector |
| `publishByHand` | It repeats only after `overtaken:`, as the changelog asks. It has no limit, so it could not show 1532 |
| `test_signals.py`, `many_refusals_test.go` | Stricter: a load must now succeed, and an expected failure must pass |

## Leads

- A later batch that fails by a timeout may have landed. A load then sends its own value over it, so a host can serve the two in the wrong order. This was then shown and fixed, as [bug 1610](bugs/1610-load-lands-over-a-batch-in-doubt.md). The known issues later listed it again by mistake, from this line.
- `Load.Parts` makes each part a call of its own, so the later parts land over batches that began after the first.
- A guess from an orphaned log takes a copy whose ticket had lapsed for one that was published.
- A request that is older than a million rows of its group is claimed even if it shares no row. That was not timed on quiet cores.
- Go's loads, and guards beside tickets, were read but not tried apart from the random runs.
