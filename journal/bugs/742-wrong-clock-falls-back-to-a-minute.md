# A rollback to a time of wrong clocks went to the minute before

**Fixed.** CI found it, as a failure of `TestAfterAllClocksWereWrongOnlyTheTimesBeforeAreRestored`.

- **Cause.** A rollback falls back to the whole minute if the history has no finer point. It took any refusal of the finer point for that, also the one for clocks that were wrong.
- **How it showed.** The command named the minute, and restored it rightly. But the operator had asked for a later time, which should have been refused with its reason.
- **The fix.** A time that the clocks make unfit has no fallback.
- **Test.** The same one. It shows the bug only in a run where a whole minute passes just before the clocks are stepped, and that CI run is the only failure that was seen.
