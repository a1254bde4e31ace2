# A stranger could fill any node's memory

**How it showed.** A caller with no certificate made calls that were refused, and read no refusal. 20 connections took each kind of node from 30 MiB to 800 or 900.

**Cause.** gRPC queues 10,000 refusals for a connection, and each repeated a method name of 3,800 bytes. Nothing counted them. A shorter refusal would not have been enough:
gRPC makes refusals of its own, which quote headers, and which no interceptor sees.

**Fix.** The root is shared with [bug 57](57-unread-answers.md): the port did not know what gRPC held. It now follows the HTTP/2 frames of each connection, and counts every stream from its
headers until its last frame has been written. A stream that has not been let in is counted at the worst refusal that gRPC could make. Callers without a certificate have 16 MiB between them,
apart from everybody else's. Each gets 16 KiB, 64 calls and 10 seconds, and 32 KiB for its handshake. An HTTP request has 10 seconds to arrive, body included, and its answer 30 to leave.

**Tests.** `TestAStrangersUnreadRefusalsTakeLittleMemory`, `TestAStrangerGetsAFewKilobytesAndAFewSeconds`, and the refusals in `TestAllThatIsHeldForACallerIsBounded`.

**Cost.** A client that has forgotten its certificate is told so on its first calls, and is then disconnected, so some later calls fail with `UNAVAILABLE`. The CPU is under bug 57.

**Found by** the review that made the list of known bugs.
