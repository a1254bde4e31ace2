# 1140: One slow request gave new versions to unchanged rows that nobody shared

**Fixed** before any release. The product broke a promise, and the lab's checker was right. The fault changes no value and loses no write.

**Symptom.** The second run at 23 million rows a second, of `1ed9a8c0`, had 52 violations. One was of `traffic`: slice 21 of 48 fell 146 s behind and never made its last checks, so its rows were not read back.
The other 51 were of `unchanged`: a row was acknowledged at a new version, though it had had those bytes for 1 to 4 s. The judged sample had 521 other publishes of unchanged rows, which kept their versions.
The first run had no such violation, but only 12 such publishes.

**Cause.** A leader remembers 10 s of writes, or a million rows. It refuses an older request as [overtaken](../late-writes.md) if anybody else has written to the table, whether or not they share a row.
The second copy yields rows by their versions, so it could not see another writer's write of the same bytes. Each refusal therefore switched the comparison off for the whole table in that group, for 3 s and twice the request's age.
So one starved trainer had all the others' unchanged rows take new versions, and cross the links, for 23 s or more. The manual allowed that only "when writers contend for the row", and no two of the lab's trainers share one.

**How it was traced.** The nodes do not count refusals by their reason, so the run does not show this cause directly. It was found by excluding the others, and then reproduced.

| guess | what speaks against it |
|---|---|
| A restart renews each row once. | All 51 had the same leader from before the first version until after the second. Three came before any power was cut. |
| A retry was applied twice, or answered differently. | Each was acknowledged within about 3 s of its version. A retry gets another answer only if the row was written since, and a judged row is in one publish at a time. |
| A write came in between, or calls were reordered. | The same rule excludes both, and no publish failed. |
| The grid changed. | The lab compares the bytes that were sent. |
| The first write had been lost. | No answer broke `published`, and 47 slices read all their rows back. That would not show a loss that the next write covered, but no loss is needed to explain the symptom. |
| The group's leader had refused requests lately. | True of all 51, but also of 98% of groups at those times, so it shows nothing. |

| fix | verdict |
|---|---|
| Let the manual and the lab allow it. | The lab cannot see a leader's refusals, so it would have had to give the check up in any slow run. |
| Remember writes for longer. | It only moves the limit. |
| Renew only the requests that share a row with the refused one. | The slow writer's own earlier batch could then keep another writer's version, and its next batch would yield to that. Lost on paper. |
| **Keep the refused requests' rows, and switch the comparison off as before once another writer names one.** | Chosen: `rewrites.go`, until [tickets](../tickets.md) replaced it. Until then there is nothing to yield. A rollback writes rows without the judge, but stops the writers first. |

**Cost.** While a copy is expected, each admitted row is looked up once more. On two busy cores that took 29 ns with 10,000 refused rows on record, 210 ns with 200,000, and 3 µs with a million. The origin spent 13 µs on a row in that run.
In its worst 20 s, the average group aborted 970 requests for all reasons together, or some 55,000 rows. The record takes at most 14 MiB for a group, and nothing while no copy is expected.

**What is left.**

- Writers that do share a row still renew the other rows of its table, and the manual now says so.
- A group that has refused over a million rows while one copy is expected forgets some, and then takes any other writer to share them.
- The slow request is still refused once, and must be sent again when the origin is busiest.
- The fix has not run at that scale.

**Tests.** `TestARowKeepsItsVersionBesideASlowRequestForOtherRows` runs real origin nodes, and failed first in the lab's words. It has the leader forget by a million rows. A copy that waited 12 s in their place failed and passed likewise.
`TestSlowRequestsHaveNobodyRewriteRowsThatNobodyShares` failed first too. `TestEveryWriteThatASecondCopyMayYieldToIsRewritten` and `TestASlowRequestLandsOverNoLaterWriteOfTheSameBytes` guard the old rule's purpose, and each catches a mutant.
