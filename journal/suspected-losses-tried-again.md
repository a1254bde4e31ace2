# Five suspected losses, tried again

Earlier runs had left five failures that might have been losses or wrong answers, each put down to a checker or explained by exclusion. A model that had written none of the code tried to bring each back on `4783cbfe`, on three shared cores. **None came back.** That is weaker than an explanation, since three of the records are lost.

| what had been seen | what was run | result |
|---|---|---|
| A checker of slow hosts flagged 806 answers. | The same case with 8 hosts at half the rate, with its mended rule and a further check against the frontier. | None of 3.9 million answers was wrong. The old rule would have flagged two, both true "not found"s in the second in which the first load ended. That supports the flaw that had been suspected in it. |
| [A record had 416,695 unpublished answers](a-record-after-the-full-rate.md), wrongly rescued rows, and calls of shut-out trainers. | Four chaotic runs of another recorder, with 16 rollbacks, 14 promotions and 3 rescues, and 70 million rows looked up. | None of the three kinds. The first recorder is gone, so its fault stays likely and unproved. One run had a late write that fits bug 1201, and all four met 1207. |
| [`chaos` had 499,005 violations](tries-against-receipts.md) of `published`. | The lab's `resume-in-rollback`, once. | No violation in 7.2 million rows. |
| [At the full rate](the-full-rate.md) a 48th of the rows was never read back, and 51 unchanged rows got new versions. | 24 trainers, with each publish read back before the next, through 11 kills and pauses of origin nodes. | None of 1.09 million rows was lost, and none of 541,000 unchanged ones got a new version. This says nothing of 23 million rows a second. |
| `restore-host` left one row unrescued. | The audit's scenario, with `--seed 321069 --rounds 2`. | Both rounds held. |

## A checker that sees a covered loss

A loss that the next write covers shows in no final comparison. So that model wrote a checker which holds each answer to the frontier that the same call shows. It caught 5 of 5 planted errors.

Ten runs had 386 faults and 76 million answers, with eight tables in two models, meshes, shards, expiry, layers and mass deletes. No answer was wrong, no node died, and no audit mended a row. One run found bug 1401, an outage. Two more failed by the harness's own fault, and one broke before its check.

**Not covered:** memory snapshots, wall clocks, flipped bits, overrides beside fills, the default target, and high rates.

**Leads, only read.** A favoured turn counts only its blocks' bytes (`AppendBlocks`), so a replay of one-row blocks could pass a frame's 16,384 messages, at the cost of one connection. The cause of 1401 may also starve a relay that stands by, and slow a change of shards.
