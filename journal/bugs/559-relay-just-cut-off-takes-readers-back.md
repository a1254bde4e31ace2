# A relay that has just been cut off takes readers back to the old release

**Fixed.** Found by a model that checked a record of clients' requests. It lasted about 2 s.

- **Cause.** A relay's word overrules a host's, and a relay vouches for 5 s after it is cut off.
- **Fix.** A lower revision overrules a host's only if the relay was asked 10 s after the host answered: see [switches](../switches.md).
- **Test.** `TestARelayThatHasJustBeenCutOffTakesNoReaderBack`, and in Python `test_a_relay_overrules_a_host_only_once_it_cannot_have_missed_the_switch`.
