# A reader that reached no relay never followed a switch

**Fixed.** A part of it took [526](526-reader-asks-only-hosts-listed-as-ready.md). Found by a model that checked a record of clients' requests. A ranker reached its hosts and no relay. `live()` gave the old release, with no error, far past the bound.

**Cause.** A running reader heard of releases only from relays.

**Fix.** After a refresh that no relay has answered, it asks the ready hosts, as a new reader does. Their word stands until a relay answers.

**Tests.** `TestAReaderThatReachesNoRelayHearsOfASwitchFromItsHosts` and `test_a_reader_that_reaches_no_relay_hears_of_a_switch_from_its_hosts`.

**Cost.** Up to eight more calls for each failed refresh. A host that lies can then choose the release of a reader that reaches no relay.
