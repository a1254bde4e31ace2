# 2023: A dead mirror's rows expired while a plain publisher went on

**Fixed.** Lost data. A model that tested [the roster of mirrors](1250-expired-rows-and-restarts.md) found it.

**How it showed.** A table's only mirror was killed, while a plain publisher wrote other ids. One `ttl` later all the mirror's rows were gone.

**Cause.** When all mirrors were silent, none was missing, since the clock was taken to stand by itself.

**Fix.** They are all missing once the table has had a publish long after the last of them was heard. A trainer that merely stops still raises no warning. On real processes the 40 rows now stayed.

**Cost.** If plain publishers take a table over from a mirror that was not closed, its ids expire only after `freshet expire`, which status asks for.

**Test.** `TestMirrorsThatAreAllSilentAreMissingOnceAPlainPublisherGoesOn` failed without the rule.

**A peer's next mirror.** The finder also saw a dead mirror forgotten when its only peer closed its mirror and attached another on the same publisher. A closed mirror left the roster, so the next one looked like a new job. [Closed mirrors now stay listed](../who-a-ttl-waits-for.md). `TestAPeersNextMirrorIsNotANewJob` was seen to fail without that.
