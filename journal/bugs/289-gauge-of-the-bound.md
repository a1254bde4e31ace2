# A lowered bound raised no `FreshetBoundNear`

**Fixed.**

**Found by** a model that tested guards, status and deployment.

**How it showed.** Nodes went by 30 s, and exported 900.

**Cause.** The gauge kept the bound of the start.

**Fix.** It reads the bound in force.

**Tests.** `TestANodesGaugesFollowItsBoundAndItsTrouble`.
