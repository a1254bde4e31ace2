# One damaged TLS record ended a Python trainer

**How it showed.** After one flipped bit on a connection, a publish raised `the origin refused: Stream removed (Unwrap
failed (TSI_DATA_CORRUPTED)) (UNKNOWN)`, and a mirror stopped for good. The origin had refused nothing.

**Cause.** gRPC reports a damaged record as `UNKNOWN`, and a damaged frame as `INTERNAL`. Both clients took every code
outside a short list for the origin's refusal of the oldest request.

**Fix.** Both publishers retry on those two codes. Their requests are stamped, so a retry is safe.

**Tests.** `test_a_publish_is_retried_when_its_connection_breaks`, and for Go the case `after a damaged frame` of
`TestEachPartGetsItsOwnAnswer`.

**Cost.** An origin node's own internal error is now retried until the caller's timeout, and is not reported at once.

**Found by** the review that made the list of known bugs.
