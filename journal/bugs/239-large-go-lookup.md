# One large Go lookup overloaded idle hosts

**Fixed.** Found by a model that tested the clients: 7 of 10 lookups of 2 million rows failed.

**Cause.** All its calls were sent at once, and the host refused them as overload.

**Fix.** A request that needs several calls has two in flight.

**Cost.** Nothing for a lookup of one call to each host.

**Test.** `TestALargeLookupHasFewCallsInFlightToAHost`.
