# A rescue forgets the running rollback of a release that was live everywhere

**Open.** Found by a model that tested the fix of 544, with a script on the real programs. The regions had been switched away during the rollback.

- **Cause.** The catalog is not told of such a rollback, so that its first row does not wait for that.
- **To try.** Tell it of every rollback. There was no time, and there is no test.
