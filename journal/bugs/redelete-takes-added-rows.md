# `redelete` deleted rows that the origin had added after the fork

**How it showed.** The origin was restored by mistake, ran for two bounds, and was put back on its newer folders. After the override, `freshet redelete` deleted about 180 acknowledged rows that only those folders had added.

**Found by.** A tester of [the fix for lost deletes](lost-delete-is-not-made-again.md), which caused it.

**Cause.** A row that the salvaged copies lack was offered like a tombstone. A tombstone overrules what the origin wrote in the fork's own term, which may be a deposed leader's tail. An absence says nothing of such a row.

**Fix.** The request says that its deletes are only absences. Such a row stays if the origin may have written it after the fork.

**Test.** `TestARowThatWasAddedAfterTheForkIsNotDeletedForBeingAbsent`.

**Cost.** A field in `RescueRequest`. After an override that follows such writes, the origin cannot date its rows, so every absent row stays and is counted.
