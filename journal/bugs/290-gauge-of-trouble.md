# `FreshetNodeTrouble` missed causes that its runbook lists

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** After a flipped bit status had `node_trouble`, and the gauge was 0.

**Cause.** The gauge read one of the four sources that status reads.

**Fix.** Both call one function.

**Tests.** `TestANodesGaugesFollowItsBoundAndItsTrouble`.
