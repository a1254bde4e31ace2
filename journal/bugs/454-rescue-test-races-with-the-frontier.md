# A test of rescues raced with the frontier

**Fixed.** Found by CI. `TestARescueOfTwoModelsKeepsEachApart` then failed two runs of three by itself: after `reopen`, the release `ads-v2` was loading again.

**Cause.** The test was wrong. It restored the origin once hosts served eight rows of a second import. Rows arrive before the frontier that proves them to be all, so the salvage could not show that it had the whole import.
Since [423](423-reopen-forgets-a-second-completion.md), `reopen` holds a release to its last import, and rightly took this one back.

**Fix.** The test first waits until status calls the release ready. It asserts all that it did. `TestAReleaseThatWasSalvagedOnlyInPartGoesBackToLoading` covers the other outcome.
