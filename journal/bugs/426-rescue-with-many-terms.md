# One rescue of empty terms took 3.2 GB

**Fixed.** Found by a model that tested disks and limits. A `Rescue` of 90 MiB took an origin node from 40 MiB to 3.2 GB.

**Cause.** An empty term has 2 bytes on the wire, and about 70 once decoded. The codec counted only the requests in `more`.

**Fix.** It counts terms too, and refuses more than a history can have.

**Test.** `TestARescueWithMoreTermsThanAHistoryHasIsNotDecoded`.
