# A caller's clock ages the proofs from before its jump

## The problem

A host or serving relay that was frozen with the whole origin, and with every relay between, [served past the bound](bugs/130-frozen-origin-node.md).
Its callers' wall clocks did jump. But a jump ended with the origin's next mark, which proves only that no boot clock has seen a freeze, and here none could.
We had [called that unfixable](marks-by-the-receivers-clock.md#what-stays), since a right clock after a freeze looks like a fast clock without one. That was a choice: refusing both is safe.

## Options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| A caller carries the node's last clock reading forward on its own boot clock, or sends its boot clock under a name | It has no false alarms. But it needs new fields and state in every client, and does nothing for today's plain gRPC callers, or for a ranker that starts after the thaw. |
| Keep the present jump, and let only the frontier settle it | That follows a clock back at once, so every delayed lookup would shorten the bound for minutes. It also forgets the cluster's old clocks once NTP has stepped them. |
| Refuse whenever the caller's clock is a bound past the origin's time of the proof | A fast caller would never be served. |
| **What a caller's clock has gained since a proof was made counts as that proof's age, for that connection** | Chosen: `freeze.Detector.Doubt`. No client changes, and it covers a first contact after the thaw. |

## How it keeps from false alarms

- A clock's baseline moves, in either direction, only once the new offset has outlasted every proof in use. So one late lookup moves nothing.
- A new connection inherits the baseline of the cluster's clocks, since a freeze breaks connections, and NTP may have stepped the nodes since.
- That baseline is the faster of the origin's clock and the median of the node's and its senders'. With the median alone, two slow clocks in a region would have refused every new connection for minutes.
- A host knows the origin's clock to within a round trip. We expected no doubt at all with the region's clocks an hour slow, and the simulation showed 119 ms.
- The doubt is held against the partitions that a call reads, so a starved model prolongs it for no other.

The short suspicion of `freeze.Clock` stays. It follows a clock back at once and counts the step of any one clock, which this rule must not do for minutes.

## What we got wrong

At first a caller that sent no clock was judged by the gain of the cluster's clocks (7e97faa2). The audit's `clocks`, whose sweeps send none, then found `/readyz` passing between two refusals, 9 times with seed 96333.
To fail readiness too would have let a step of the origin's clocks take every host out of service for a backlog. So such a caller now has only the short suspicion.
A few breaches stayed, which had [an older cause](bugs/750-ready-while-a-jump-refuses.md), so we do not know how many of the 9 that rule caused.

## Cost

- 10 ns of a lookup (`BenchmarkDoubt`), beside the 13 ns of `BenchmarkForCaller` in the same run.
- While a connection is in doubt, each call also lists its partitions. That is for a caller that is ahead by over a thousandth of the target, for one backlog. It was not measured.
- A caller that is ahead by the bound less the frontier's age, about 10 minutes on a full link, is refused on each new connection for as long as the region is behind, about 5 minutes.
  The same holds for a right caller if both the origin's and the region's clocks are that slow. By our reading, the Go and Python clients then stay on gRPC, since a direct connection is dropped if its first call is refused.

## What is left

[The guarantees](../docs/guarantees.md#a-freeze-that-no-clock-shows) have the argument for a freeze that takes in the caller, and the two cases that are served by choice.
A caller whose clock is slow, or is set back, hides that much of a freeze until its new offset has outlasted the proofs in use. Its boot clock could show such a freeze, by the first option, [which has since been built](callers-uptime.md).
No real machine was frozen.
