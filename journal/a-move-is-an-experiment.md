# Moving a relay's work is an experiment

## The problem

A sender finds a relay sick only while its sibling does better. But the sibling has shown that with its own half of the work, or with padding, which needs no decoding. Nothing shows that it can do the work of both.

When it could not, the judge had two answers, and both left one relay with everything. A sibling that said it was busy was excused, and kept the work until the back-off ended, 2 to 32 minutes later.
Any other was found sick in its turn, and the two took turns of doubling length. The state in which each has half, which is often the only one that keeps up, was never tried.

## The rule

If the stand-in's connection fails, and the relay that lost the work takes a full load of padding, the verdict is withdrawn ([`move_back.go`](../internal/feeding/health/move_back.go)). Neither is then blamed for that failure for twice as long as last time. The first such hold [is short](bugs/1772-sick-stand-in-is-excused-too-long.md).
It applies if the stand-in has failed ever since the move, or says that it is only busy. One that was well with all the work and fails later has a fault of its own, and loses its work as before.

This replaces the tenure for stalls, in which the relays took turns, and the rule that put off a trial during one. It needs no new measurement or message.

These figures are from the judge on a fake clock, at a target of 60 s. Nothing was measured on real relays that are short of CPU.

| | before | now |
|---|---|---|
| A fault passes, and the stand-in takes a tenth of its rows | It still has all the work after 8 s, and the back-off is 12 s or more | The work is shared again within 8 s, and stays so |
| One relay fails only with real rows, and its sibling fails with the work of both | After 9 s the relay that failed has all the work | The sibling is never blamed. In 30 minutes it has all the work for under 2 |

## Options that we did not take

- *Move only some partitions.* That is the best answer to a relay that is a little slow. It needs a verdict for each partition, on which all senders must agree without talking.
- *Move back without a probe.* A relay behind a wrong MTU would get half of the shard back, and give it no rows at all.
- *Move back after any verdict.* Slowness towards other regions, and cuts inside the region, do not show on the sender's connection. So the sender cannot hold both relays to one measure.
- *Move back to a relay that is still robbed.* The rule for theft moves work only if the sibling has the CPU to do no worse with all of it.

## What stands in the way

The work returns only once the sibling has been compared with the relay, and no longer has rows piling up for it. A stand-in whose network card is full may never get that far.
