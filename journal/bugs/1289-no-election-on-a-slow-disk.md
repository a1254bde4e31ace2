# 1289: With one slow disk and one dead node, no election ended

**Fixed.** Found by a model that tested real processes.

**How it showed.** One node's fsyncs took 4 s, and another node died. Four and six of six groups had no leader after 150 s.

**Cause.** A vote counts once the candidate's term, and then the vote, are on disk. The wait before the next campaign grew only to 3.2 s, so a new term always began first.

**Fix.** The wait doubles with each term that has no leader, up to 14 minutes. Only a quorum's pre-votes begin a term, so a cut does not lengthen it, and any word from a leader resets it.
Having the candidate wait while a voter says that it is writing would be quicker, but a voter whose disk hangs would then hold it for ever, so it would need this timer too.

**Cost.** An election takes up to about ten times the fsyncs of one vote. If a candidate dies during one, the others wait about as long again as it has lasted.

**Test.** `TestAMajorityElectsALeaderHoweverSlowItsDisks` failed without the fix.
