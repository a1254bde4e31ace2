# A relay that has just been cut off takes readers back to the old release

**Open.** Found by a model that checked a record of clients' requests. It lasted about 2 s.

- **Cause.** A relay's word overrules a host's, and a relay vouches for 5 s after it is cut off.
- **To try.** Let a lower revision overrule a host's only once that is over 5 s old. There was no time.
- **Test.** `TestARelayThatHasJustBeenCutOffTakesNoReaderBack` is expected to fail.
