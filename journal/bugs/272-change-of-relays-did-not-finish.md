# `change-relays` once did not finish its change

**Open.**

**Found by** a model that reviewed changes to the tests.

**How it showed.** Once, on busy cores: `lab change-relays --size 32MB --regions 2`. It has passed twice on quieter ones.

**Cause.** Not traced. A change gives a partition three or four relays, which [flooded each other](253-three-relays-flood-each-other.md). That is fixed, but is only a guess at the cause.

**What was tried, and what is left.** It was not played again.

**Test.** It has no expected failure.
