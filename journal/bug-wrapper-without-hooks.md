# A wrapper that calls no hook can be published half way through its step

**Open.** No fix has been tried. `test_a_wrapper_that_calls_no_hook_is_not_published_half_way_through_its_step` shows it.

**How it shows.** A wrapper skips `Optimizer.__init__`, as some versions of Lookahead do, so PyTorch puts no hooks around its step. It steps its inner optimizer, and then edits the weights.
The mirror publishes an embedding's row as it is in the middle of that edit, and the finished row in a later round or sweep. A tower is published as the inner step left it, if the wrapper pauses for over 0.1 s before it edits.

**Found by** the author of [the fix for steps inside steps](bug-state-that-no-row-carries.md), as what that left.

**Cause.** The last thing that the mirror hears is the end of the inner step. What follows is, to the mirror, [an edit by hand](bug-half-a-row-by-hand.md).

**What might fix it.** `attach` could replace the `step` of a wrapper that it is given, or refuse such a wrapper. The first misses a `step` that was bound earlier, and the second refuses wrappers that edit nothing.
Neither helps with a wrapper that `attach` is not given. That one makes the same calls as a trainer that steps and then edits by hand, for which no fix is possible.

**Until then.** Call such a wrapper's step inside `with mirror.step():`.
