# A region that is put back with a switch pending takes the others' release

**Fixed.** Found by a model that checked a record of clients' requests, with a script on the real programs. The fix of 519 caused it.

- **Cause.** A region that was removed with a switch pending remembered nothing.
- **Fix.** It remembers its release and its switch. Put back, it serves the one until it is ready for the other.
- **Test.** `TestARegionThatIsRemovedBeforeItsSwitchGoesOnWithIt`. It replaces the test of 519, which demanded a switch before the region was ready.
- **Cost.** None.
