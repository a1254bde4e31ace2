# A host that lives on rounds is never audited

**Fixed.** Found by a model that [tested the core with slow nodes](../tries-against-the-core-with-slow-nodes.md). No answer was wrong.

**How it showed.** One serving host had a card that carried half of its blocks. `freshet verify` had not ended after 120 s, and ended once the card was mended.

**Cause.** That of [bug 1830](1830-slow-host-is-never-verified.md). An audit waited for its session to forward blocks again, since it would "soon have caught up".

**Fix.** That rule is deleted, and [a round shares its turns with an audit](../audits-beside-rounds.md). In the first case `verify` ended after 39 s, while the host was at most 30 s behind. The command still does not name the copies that it waits for.

**Test.** `TestAHostThatNeverGetsBackToTheLogIsAuditedWhileItsFrontierMoves`, which we saw fail without the fix. `TestAnAuditHardlyDelaysALongRound` guards the cost, and failed on our first version.
