# 1293: Refused ids made auto round on an idle link

**Fixed.** Found by a model that tested real processes.

**How it showed.** At the capacity, a second trainer made up ids. `precision: auto` went to its coarsest step while the link was 1% used.

**Cause.** A publish was counted and sampled before its refused ids were taken out.

**Fix.** A publish that may refuse ids is counted copy by copy, after they are out. Other publishes are counted once, as before.

**Test.** `TestRefusedIDsAreNoLoadOnTheLinks` failed without the fix.
