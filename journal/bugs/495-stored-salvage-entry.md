# A stored salvage entry became malformed

**Ruled out.** Found by a model that tried to break the fixes of restores, with a script on the real programs.

- **How it showed.** After an upgrade from ae87c95c, replay gave 1,170 of 3,690 rows lower versions.
- **Cause.** The fix of 113 made the entry longer, and refused the old length. It then took no version.
- **Why it is no bug.** It shows only from ae87c95c, which was never released. No released version wrote an entry of that length.
