# A reader that reaches no relay asks only hosts that were last listed as ready

**Fixed.** Found by a model that tested the fix of 515. The region's one host was restarting as the reader lost the relays. After a promotion, `live()` answered from the old release with no error, for 40 to 56 s under a bound of 15 s, in four runs of four in Python.

**Cause.** Both clients chose whom to ask by a flag that only a relay's answer changes.

**Fix.** With no relay, any plain host may be asked, since its answer says whether it is ready. Half of the eight places go first to hosts that were listed as ready or have given rows, so that dead listings cannot crowd them out.

**Tests.** `TestAReaderThatReachesNoRelayHearsOfASwitchFromItsHosts` and `test_a_reader_that_reaches_no_relay_hears_of_a_switch_from_its_hosts`.

**Cost.** None beyond that of 515.
