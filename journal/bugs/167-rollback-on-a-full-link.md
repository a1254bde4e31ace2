# A rollback on a full link takes the region past the bound

**Fixed in part.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** 280 of 388 lookups failed in the 80 s after a rollback.

**Cause.** A row that was waiting for the link was restored unpaced. But it waited as a small step from a bad value, and now crossed as a large one.

**Fix.** A row goes unpaced only if no region has been sent any of the values that are undone.
The tester's script still failed afterwards, with 22 of 394 lookups, in one run on shared cores. That is not traced, and has no expected failure. The lead: an urgent load may fill the widest window however far behind its region is.

**Test.** `TestRowsThatWaitAsSmallStepsFromBadValuesTakeRoom`.

**Cost.** Such a rollback takes as long as its rows need on the link, and some bad steps cross meanwhile.
