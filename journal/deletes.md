# Dropping tombstones without bringing rows back

**The problem.** Tombstones must go, or a table with churning ids grows for ever. But a region may be away for a week.

| option | why not |
|---|---|
| Keep each until every receiver has it | One absent region makes the origin grow without limit. |
| Keep them for a fixed time, and make latecomers start from empty | A 31-minute cut would cost a full copy. |
| **Drop them, remember the highest dropped version (the horizon), and let absence delete** | Chosen. A receiver below the horizon compares all its rows, not only recent ones. That is a few more digests. |

Four details, each needed:

- A sender that finds a row that it no longer has says "gone as of my frontier". That is a true fact with a version, so it merges like any other.
- **Two senders.** While one relay deletes by absence, the other, if it is far behind, could send the deleted row again, and nothing
  would delete it. So until its frontier passes the horizon, a receiver shuns senders that are below it.
- **Passing it on.** A relay that caught up by absence lacks tombstones for rows that it never held, but that its hosts may. It takes on the horizon
  and restarts the sessions that are below it. Its frontier jumps to the horizon in one step, so that this happens once, not at each advance.
- "Not found" answers with the frontier if that is higher than the tombstone. Otherwise an old disk, with the tombstone back on it, would answer with a lower version than before.

Tombstones are kept for two bounds. A receiver that is further behind than that is not serving, so none of this costs readiness.
