# On a full link, the upgrade's steps stop a region's lookups

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** At the default times no node of the region answered for three minutes.

**Cause.** The steps cut the old nodes off with an old frontier, and the new ones then waited for the whole backlog.

**Fix.** Step 1 of docs/upgrade.md waits until no region has a backlog. No code changed, so the old steps still fail.

**Test.** None in CI: it needs a build of `8be687e0`, and minutes. The finder's script follows the new steps in its control.

**Cost.** Publishing stops for up to one more target.
