# An import that was held back briefly waits a bound beside an unheard region

**Open.** Found by a model that tested the fix of 546, with a script on the real programs. That fix caused it, and stays, since its bug made hosts refuse.

- **Cause.** A load that has been held back stops telling what it was granted. A new leader then charges it a whole window, which an unheard region never clears.
- **To try.** Send both facts, and charge such a region only the bytes. There was no time.
- **Test.** `TestASmallLoadThatWasHeldBackWaitsNoBoundForAnUnheardRegion` is expected to fail. It shows the Go client's request to a new pacer.
