# 1206: Refusals came seven a second, and good batches waited behind them

**Fixed.** This is [1170](1170-refusals-come-one-at-a-time.md), which a model that read the journal listed again, since the known issues had left out the good batches.

**Cause.** A final refusal ends its group's stream, and the publisher paused before the next as it does after a failure. The Python client did the same, though no entry said so.

**Fix.** A stream that has given a part its outcome has made progress, so the next follows at once. Each such stream ends one part, so there can be no loop. A part that was damaged on its way still earns a pause.

**What is left.** Each refusal still costs a round trip, and the window's other parts are sent again. Trainers share a site with the origin, so that is about a millisecond.

**Tests.** `TestEveryOpenCallGetsItsRefusal` had 75 of 100 calls time out before the fix. `test_a_lane_goes_on_at_once_after_a_refusal` timed out.
