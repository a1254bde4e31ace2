# A salvage of relays that a resumed backup fed proves a lost release whole

**Fixed.** Found by a model that tested restores, with a script on the real programs. `reopen` passed, and the live release was served empty.

- **Cause.** A salvage proved every version up to its frontier, though it had followed a log that passed over the completion.
- **Fix.** Up to its fork with the log, a salvage proves only what is [the log's own](462-resumed-log-proves-a-lost-release.md).
- **Test.** `TestASalvageThatAResumedLogHasFedProvesNoLostCompletion`.
- **Cost.** 50 bytes in an image for each table of each salvage.

Not tried: a salvage of a third history, which was resumed from the same backup and then lost as well. By reading, it would still prove the first one's completion.
