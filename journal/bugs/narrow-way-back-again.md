# With a narrow way back, regions can still refuse for minutes

**Open.** No fix has been tried. It costs availability, and no right answer.

**How it shows.** In the audit's `lopsided --seed 3419021`, both regions still refused 120 s after the last fault, and served again only once the writers had stopped.
The links out were mostly a third to a half full, and the ways back half full. The seed failed in four runs of four: twice at 6453b051, and once each at 3e9ece55 and b3ea31e7.

**Found by** a tester, in [the last run of the audit](../runs-of-the-audit.md#the-run-at-6453b051).

**Cause.** It has not been traced. [Bug 82](82-narrow-way-back.md) showed in the same way, and was traced by counting each frame's bytes by field. This seed also has `feeds.memory: 1MiB`,
so [verification beside spilled rows](verification-starves-hosts.md) is another suspect.

**Test.** Only that scenario shows it, which takes four minutes and needs root. It has no short twin that is expected to fail, so CI does not show it.
