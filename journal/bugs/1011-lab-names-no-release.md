# The lab's chaos failed while one of its own releases was live

**Fixed.** It was a fault of the lab, and not of Freshet. A model found it with `freshet-lab run chaos --size 16MB --seed 101077`.

**How it showed.** The run reported that one region had not come to serve just the rows that were still trained. It then ended with an error from `freshet rollback --resume-writers`: "the releases base and v2 are live: choose one with --release".

**Cause.** Chaos makes releases of one table live in one region for a while. Two other parts of it named no release.
The check of expiry made a plain `Reader`, which stays with the release that is live when it is made. The logs show that `v1` was live in that region at about that time. It lacks the table, and was then retired.
And the last rollback came after the churn had stopped with `v2` live, so the command was refused for good.

**The fix.** Both name `base`. No limit, timing or seed has changed. A rollback that was refused while two releases were live now runs.
