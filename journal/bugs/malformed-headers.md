# One malformed frame switched off the count of a connection's memory

**How it showed.** With any certificate, a caller sent invalid headers on the highest stream id, and then left 800 large answers unread. An origin node went from 32 to 1,502 MiB, as in [bug 57](57-unread-answers.md).

**Found by** a tester of the ports.

**Cause.** The port opens an account only for a stream id above all before it. gRPC threw that stream out without noting its id, and served later ones with lower ids, which had no account.

**Fix.** A connection ends if it sends headers that open no new stream. gRPC's clients send no trailers.

**Test.** `TestAllThatIsHeldForACallerIsBounded`, in its case of malformed headers.

**Cost.** None.
