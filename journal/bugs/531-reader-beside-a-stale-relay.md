# A reader that reaches only a stale relay never follows a switch

**Fixed.** Found by a model that checked a record of clients' requests. The one relay in the rankers' reach was cut off from the origin, and the other fed their host. In Go and Python, `live()` answered from the old release 45 s after a switch, under a bound of 15 s.

**Cause.** Once any relay had vouched for the releases, hosts were asked only after a refresh that no relay answered.

**Fix.** Hosts are asked after each refresh in which no relay vouches. Asking only the hosts that such a relay no longer lists came first, but a host stays connected to both its relays.

**Tests.** `TestAReaderWhoseRelayIsCutOffHearsOfASwitchFromItsHosts`, and a case of `test_a_reader_that_reaches_no_relay_hears_of_a_switch_from_its_hosts`.

**Cost.** While a region is cut off, each refresh makes up to eight more calls, and a dead host delays it by a second. A host that lies can then choose a running reader's release, as it could a new reader's.

**Limit.** A relay's word overrules a host's, and a relay vouches for 5 s after it is cut off. So a reader that regains it just then can go back to the old release for those seconds. That was seen only by reading.
