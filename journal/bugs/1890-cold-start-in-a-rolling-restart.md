# 1890: A rolling restart could be taken for a cold start

**Fixed.** Found by a model that was looking for the cause of [1310](1310-slow-publish-in-a-rolling-restart.md).

**How it showed.** One origin node stood still for 3.5 s while another was restarted. Once all three passed `/readyz`, the next was restarted. In 14 of 36 tries some group then had a cold start. That held publishes for about a second, and would have held them until an operator came if any relay had been down.

**Cause.** Two members that hear of a restart while they have no word of each other stop vouching for the log, until they meet. The restarted member could catch up meanwhile, and was then ready, though it did not yet count as running. The next restart was therefore the second of two.

**Fix.** A member is not ready while it does not vouch for the log and the other two can make it so. After a real cold start it is ready as before, since an operator may have to reach it. None of 27 tries has had a cold start since.

**Test.** `TestARollingRestartBesideAShortCutIsNoColdStart` was seen to fail without the fix. A first version, which paused a member as the real run does, passed without it, and was dropped.
