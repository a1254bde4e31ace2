# An override sent unchanged rows again

**How it showed.** On 8 of 90 seeds, an override that lost nothing sent over a twentieth of the model.

**Cause.** A relay gives its rows their new versions before its frontier passes the override, and offers checks only after that. A comparison in between found every row newer.

**Fix.** From its first sight of an override until its frontier has passed it, a copy has no session with a receiver that has older rows. An empty receiver is still filled.

**Tests.** `TestASessionThatOpensInTheMiddleOfAnOverrideIsSentNoRowAgain`, `TestAnOverrideSendsNoKeptRowOnNinetySeeds`.

**Cost.** For that time such receivers get no new rows from that relay, and a host that restarts on its checkpoint waits. Their frontiers could not have moved anyway.

**Found by** the review that made the list of known bugs.
