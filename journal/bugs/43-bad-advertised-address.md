# One host's bad `--advertise` stopped every new Go reader of its region

**How it showed.** A host advertised `%H:7402`, a systemd specifier that had not been expanded. `NewReader` failed with `invalid URL escape`, and running readers learned of no more hosts.

**Cause.** Discovery gave up on the whole region at the first address that gRPC could not parse.

**Fix.** It leaves that host out, and goes on.

**Test.** `TestOneHostsBadAddressStopsNoReader`.

**Cost.** None. The host itself still starts, and gets no lookups.

**Found by** the review that made the list of known bugs.
