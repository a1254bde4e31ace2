# A relay replayed its log past its memory limit

**Fixed.** Found by a model that tested [the memory stop](../a-node-stops-before-its-memory.md).

- **How it showed.** A relay had stopped taking rows at 210 MB, under a limit of 250 MB. It was killed, and its replay then reached 250 MB. Under a limit of 130 MB it reached 294 MB. A kernel would have ended it at each start.
- **Cause.** Only the reading of a checkpoint waited for room. After a fast load nearly all rows are in the log: 391 MB of it lay beside 17 MB of checkpoints. Each batch also leaves garbage.
- **Fix.** A replay counts each batch and its rows against the room, and waits as a checkpoint does. Before it waits, a load gives back its garbage. The same runs now peak at 214 MB and 105 MB.
- **Test.** `TestARelayWhoseLoggedRowsDoNotFitWaitsAndKeepsThem`. Without the fix it had not ended after two minutes. The limits were made up, as in the other tests of memory.
