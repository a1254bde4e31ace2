# A region that is removed before its switch comes back on the old release

**Fixed.** Found by a model that tested the fix of 503, with a script on the real programs.

- **Cause.** A removed region remembered its live release, and forgot that it was to leave that.
- **Fix.** One that is removed with a switch pending keeps it. Having it remember nothing caused [530](530-put-back-loses-its-switch.md).
- **Test.** `TestARegionThatIsRemovedBeforeItsSwitchGoesOnWithIt`.
- **Cost.** None.
