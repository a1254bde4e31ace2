# An import that was held back briefly waits a bound beside an unheard region

**Fixed.** Found by a model that tested the fix of 546, with a script on the real programs. That fix caused it, and stays, since its bug made hosts refuse.

- **Cause.** A load that has been held back stops telling what it was granted. A new leader then charges it a whole window, which an unheard region never clears.
- **Fix.** Such a load now sends its bytes in another field. The new leader charges every region those bytes, and only the regions that it hears the rest of the window. An unheard region is then treated as it is beside a load that was never held back.
- **What is left.** A load that really has had a window still waits a bound for an unheard region, since that may be serving.
- **Test.** `TestASmallLoadThatWasHeldBackWaitsNoBoundForAnUnheardRegion` was expected to fail. It shows the Go client's request to a new pacer. `TestALoadThatWasHeldBackWaitsUnderANewLeader` had demanded the very wait, since its only region was unheard. It now has a region that is heard. The fix was not tried on real nodes.
