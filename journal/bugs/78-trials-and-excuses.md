# `sick-origin` and `sick-relay` failed: a wrong excuse, and trials at the wrong times

**How it showed.** In `sick-origin` a sick node was named for 88% of its fault, against 90%. In `sick-relay`, in a mesh, an import moved five times, against four, and a verdict outlasted its fault by over 10 minutes.

**Found by.** The project's own runs. The review that made the list of known bugs showed two likely causes on a fake clock.

**Causes.** `Slowdown.SharedWith` excused a node whenever *another* was short of CPU. So a sick node passed its trial while its successor was busy with its groups.
And a relay that is slow to send, which only real work shows, waited 6, 12 and then 24 minutes between trials.

**Fix.** A node is excused only if it is short of CPU itself. A slow sender waits one target, and after a relapse for as long as it has been sick. So a verdict outlasts its fault by no more than a target, or about the fault's own length.

**Tests.** `TestANodeWithCPUToSpareIsNotExcusedByAnothersShortage`, `TestASickNodeDoesNotPassItsTrialBecauseItsSuccessorIsBusy`, `TestARelayThatIsSlowToSendKeepsTheLimitsOfTheSickRelayScenario`.

**Cost.** After a short fault, a relay that was slow to send waits 10 minutes for its work, and not 6.

**Not built.** Padding from the sick relay. It keeps a tenth of its share, and a card that is too slow for the whole carries that.

**Not shown.** Neither scenario has passed whole with these fixes, and neither has been run at its own size. One run of each, at 24 and 32 MB, had cores that were 95% busy, and is void.
Both failed, from the fifth fault on, with healthy nodes named and rows refused. They showed two mistakes in the fixes for [71](71-relays-that-come-and-go.md) and [80](80-siblings-cut-apart.md), since mended.
That fault, the lossy card, was then run alone on cores with room. `sick-origin` passed. `sick-relay` in a mesh failed no row, but [moved an import too often](lossy-relay-passes-its-probe.md).
