# Tries against loads and the origin's memory

A model that had not written them tested a8c5ec4b ([loads and the origin's memory](loads-and-the-origins-memory.md)) and 623661a1 ([bug 2103](bugs/2103-retired-release-returns-empty.md)) on real processes. The kernel enforced the origin nodes' limits. Each cluster had one or two crowded cores, so the times are rough.

## Found

- [2155](bugs/2155-a-load-is-refused-for-memory-that-would-come-back.md): imports were refused after a mass delete, and behind a full link.
- [2156](bugs/2156-a-test-took-a-moment-for-a-full-origin.md): a test's setup.

## What held

- The export of a full origin went into a new cluster with equal limits: 1.25 million rows of 16 bytes under 200 MB, and 146,000 of 1 KiB under 300 MB. Both ran with the first try at 2155.
- A rollback brought back all 125,000 rows of 1 KiB under 300 MB, before that try and with it.
- No node was killed in any run.
- A restore retired `base` as the old cluster had. From an export by 102c2244's tool it left `base` not ready, and said why. That tool still imports a new export. A salvage of such a cluster retired `base` too, in the run after the switch.

An import of 2 million rows of 32 bytes, twice in turns:

| | 102c2244 | a8c5ec4b |
|---|---|---|
| into an empty table | 12.5 and 9.8 s | 10.2 and 9.7 s |
| the same file again | 3.3 and 5.6 s | 6.4 and 3.8 s |
| the origin's CPU for that | 2.2 and 2.7 s | 3.4 and 3.3 s |

So the extra listing costs the origin about 0.5 µs for each row that it has.

## Changed tests

- `TestDeletesOfAbsentIDsTakeNoOriginNodePastItsMemoryLimit` is stricter. It has the same limit, passes no other error, and then deletes real rows.
- The Python test of bug 2103 has an equal replacement, which also fails on any "not found".
- `unpackStored` wants five tables of `base`, and not five in all. That guards against an archive that was not read, and does so as well as before. The older archives are unchanged, and every table that an archive describes is still checked.
- We planted the three mutants of a9e9a027, and each failed its test for the right reason. Two plant the same bug as before. `slow-host-lags-to-the-end-of-the-log` is now caught by a test of the rule itself, and no longer by a host that refuses. That is less, but the old test passes with the bug, since `mergeIfShorter` now saves that host.
- Here `TestALeaderKnowsTheLeastMemoryThatAMemberHasToSpare` gained an argument, a field and a case. The store's model check also bounds the bytes of deleted rows.

`TestAnImportThatLosesItsMemoryLeavesOneModel` is new, and is expected to fail.

## Leads

- A rollback's check leaves no room for rows on their way, as an import's does. In bug 2156's run one that barely fitted was held up several times before it finished. One that fits by less might wait until memory is added.
- Past the second level, a rollback that brings a few rows back before it deletes many may wait behind those few.
- Feeds' entries and logged blocks still count as taken. They are most of the feeds' memory if rows are narrow.
- We did not try a mirror whose deletes are held, or the new tests of the second level without their fix.
