# A host that was moved to another region took its clients backward

**Open.** It is fixed for clients that knew the host before its move, and open for those that did not.

**How it showed.** A host of europe was started again under its name and address, on an empty folder, in a region that was behind.
A `Host`, a scan and a `Reader` of europe then all got an older version of a row from it.

**Cause.** A restarted host is restored once it has caught up with its region's relays, since whatever it served came from them. That does not hold if it served in another region.
A folder names its region, but an empty one cannot. And no client checked where an answer came from.

**Fix.** Each answer names the host's region. A Go `Host` stays with the region in which it first met its host, and the Go and Python `Reader`s with that of the relay which listed it. They refuse any other.

**Tests.** `TestNoClientFollowsAHostIntoAnotherRegion`, `test_a_reader_takes_no_answer_from_a_host_of_another_region`.

**Cost.** A new field in both answers.

**What is left.** A client that first meets the host in its new region is served that region's rows, which may be older than what the same name served to others before.
Only the region in the answer tells the two apart. To prevent even that, every host on an empty folder would have to wait for all that was published before its start,
which takes minutes on a full link, and for ever while the origin is out of reach. That was not built.
`TestAHostThatIsMovedToAnotherRegionDoesNotGoBackwardForANewClient` shows it, and is expected to fail.

**Found by** the review that made the list of known bugs, as a lead without a test.
