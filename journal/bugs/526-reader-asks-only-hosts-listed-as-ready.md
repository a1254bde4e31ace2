# A reader that reaches no relay asks only hosts that were last listed as ready

**Open.** Found by a model that tested the fix of 515. The region's one host was restarting as the reader lost the relays. After a promotion, `live()` answered from the old release with no error, for 40 to 56 s under a bound of 15 s, in four runs of four in Python.

**Cause.** Both clients choose whom to ask by a flag that only a relay's answer changes.

**To do.** With no relay, ask any plain host: its answer says whether it is ready. No fix has been tried, and no test shows it.
