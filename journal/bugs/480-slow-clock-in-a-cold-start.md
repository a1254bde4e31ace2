# One slow clock in a cold start makes every earlier restore point unfit

**Fixed.** Found by a model that tried to break the fixes of restores, with a script on the real programs and a movable clock.

- **How it showed.** Two nodes started before the third, one with a clock 10 s slow. All rollbacks to before then were refused.
- **Cause.** The two took the earlier clock. Its correction counted as a step that had been due for ever.
- **Fix.** A node remembers when it guessed, and a correction spoils only the times from then on, as the slow clock dated them.
- **Test.** `TestAWrongGuessInAColdStartSpoilsNoEarlierRestorePoint`.
- **Cost.** Times that lie within the error before such a restart are still refused.
