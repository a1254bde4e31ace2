# A reader that reaches no relay asks only hosts that were last listed as ready

**Fixed.** Found by a model that tested the fix of 515. The region's one host was restarting as the reader lost the relays. After a promotion, `live()` answered from the old release with no error, for 40 to 56 s under a bound of 15 s, in four runs of four in Python.

**Cause.** Both clients chose whom to ask by a flag that only a relay's answer changes.

**Fix.** With no relay, any plain host may be asked, since its answer says whether it is ready. Half of the eight places go first to hosts that were listed as ready or have given rows, so that dead listings cannot crowd them out.

The code had the same mistake once more. A reader asked no host for as long as any relay answered, even one that was cut off from the origin, and that its hosts had left for another. It now asks the hosts that have left. That case was shown only beside stand-ins for the nodes.

**Tests.** `TestAReaderThatReachesNoRelayHearsOfASwitchFromItsHosts`, `TestAReaderWhoseRelayIsCutOffHearsOfASwitchFromAHostThatLeftIt` and `test_a_reader_that_reaches_no_relay_hears_of_a_switch_from_its_hosts`.

**Cost.** While a region is cut off, a dead host can delay each refresh by a second, until it is forgotten. A host that lies can choose a running reader's release during such a cut, as it could a new reader's.
