# A host that lives on rounds is never ready after a clean restart

**Fixed.** Found by a model that [tested the core with slow nodes](../tries-against-the-core-with-slow-nodes.md). No answer was wrong.

**How it showed.** A host's card carried half of its blocks, and all rows in 10 s. It served until it was restarted with SIGTERM. It then refused for as long as we waited, which was up to 180 s.

**Cause.** Rows from a disk must be verified, and both ends waited for the session to catch up first. The receiver did not ask while rows kept coming, and the sender gave every turn to a round. Such a session never catches up.

**Fix.** [No comparison of values waits for the log's end](../audits-beside-rounds.md). The receiver asks once its frontier has passed the session's start, and a verification goes ahead of a round. The host of the first case was ready after 48 s.

**Tests.** `TestARestartedHostThatNeverCatchesUpBecomesReady` is for the receiver. `TestAHostThatNeverGetsBackToTheLogIsVerified` and `TestAVerificationDoesNotWaitBehindALongReplay` are for the sender. We saw each fail without its part of the fix.
