# 2156: A test took a node that was full for a moment for a full one

**Fixed.** Found by CI.

**How it showed.** `TestAFullOriginTakesOnlyTheRollbacksThatFit` expected a refusal, and the rollback finished.

**Cause.** The test restarts a node under a limit, and publishes new ids until one is refused. The node was full for a second after its start, so the very first batch was refused: the rollback deleted no row. The node then had 900 rows, and room for the rest.

**Fix.** That test and `TestAFullOriginTakesOnlyTheExportsThatFit` now fill until 20 batches in a row are refused and the node has nothing to give back. Their limits, rows and assertions are as they were. We did not repeat CI's failure, and took its cause from the log.
