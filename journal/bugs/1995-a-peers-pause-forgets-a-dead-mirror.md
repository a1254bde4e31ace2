# 1995: A pause of its peer made the origin forget a dead mirror

**Found by** a model that [tested the roster of mirrors](../tries-against-the-roster-of-mirrors.md) on real processes.

**How it showed.** Two mirrors trained a table with a `ttl` of 10 s. One got SIGKILL, and the clock stopped. A third then attached. The survivor was paused for 5 s with SIGSTOP, and went on. The warning ended, and the dead mirror's row expired, in three tries of three. Without the pause it stayed.
With a long `ttl` the pause must last 15 s.

**Cause.** A silent mirror was forgotten as soon as no *running* mirror had run beside it. A paused peer did not count, though it had neither restarted nor ended.

**Fix.** Nobody is forgotten while any mirror is missing. The clock is stopped then anyway. On real processes the row now stayed in both tries.
A peer that falls silent before it has reported beside the newcomer still looks like a job that was restarted.

**Test.** `TestAPauseOfItsLastPeerDoesNotMakeADeadMirrorForgotten`, which was seen to fail without the fix.
