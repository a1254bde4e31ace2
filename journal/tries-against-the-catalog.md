# Tries against the catalog, its receipts and its lineage

A model that had not written them read the fixes of 1215 to 1218, 1220 to 1222, 1230, 1231, 1442 to 1444 and 1450, and tried them on real processes.

## What broke

[1570](bugs/1570-later-load-proves-a-lost-one.md) came with one of those fixes. [1571](bugs/1571-second-late-region-retires-a-release.md) and [1572](bugs/1572-one-rank-makes-up-for-another.md) were holes in two others, and each depended on an order of events.
[1573](bugs/1573-rollback-into-a-first-load.md) and [1574](bugs/1574-fork-from-before-the-upgrade.md) were known to be left.

I first expected a salvage's import to trigger 1570, but that records no load. It takes a load's end or a completion between the override and `reopen`.

## What held

| try | result |
|---|---|
| Upgrades from `4783cbfe` and `cce6a6c3`, with two models, a created release and empty tables, and then a restore of the backup from before the upgrade | `reopen` passed with a salvage and without, and every table had the right rows. |
| A retired table that was first loaded after the backup, beside empty tables with receipts | `reopen` refused. The remedy that the import prints brought the rows back. |
| A catalog of 2,500 TorchRec tables over 200 kbps, with a bound of 60 s | The origin sent about 24 kB/s of the 25 allowed, going by its sockets' counters every 5 s. The host refused at the bound, and no connection was dropped. |
| A lost catalog of 600 such tables, handed back over 200 kbps | `override` took seven runs and 3.5 minutes. `reopen` then knew of the lost load, and refused. |
| A region that is away from before an upgrade until 33 loads after it, with no restore | It took the new catalog, and kept its release. |
| Promoting the release that 1442 has kept | Both regions served all its rows. |

## The altered tests

The verdicts on the poll and on the mutant are from reading. The others rest on bugs that I planted.

| test | verdict |
|---|---|
| `TestTablesThatAreLoadedOneByOneKeepTheCatalogSmall` | Looser, as the fix of 1221 requires: it waits out the bound, and allows 65 points in place of 64. It fails at 66, and `TestPointsAreBoundedThoughNoneIsOld` has the young points' limit. |
| `TestAReceiptKnowsItsLastOptionsAndGuessesNoEarlierOnes` | As strict. It fails if forgotten options are taken for none, or for the next ones. |
| `TestAPollCarriesOnlyTheCatalogsThatDiffer` | As strict. It only checks an error too. |
| The mutant `reopen-asks-for-no-salvage` | As strict. Its condition is always true, so no table in use is judged, as before. |
| `TestACatalogDoesNotIncludeAnotherOnlyBecauseTheyHaveOneAuthor` | It fails if authors alone decide. |
| The tests of the limits on a catalog's size, its parts, unfinished loads, points and removed relays | Each fails once its limit is lifted, or for removed relays put back. |

## Leads

- Every load sends the whole catalog twice over each of a link's six connections, ahead of all rows. Above, a trainer's start on two tables took 2.3 MB, and the region refused for 45 s. At the brief's budget that is 2 ms.
- `reopen --force` for a retired table takes its whole release back to `loading`, so hosts refuse the tables that are in use too.
- `reopen` asks whether any group has rows of an upgraded table. So it may pass a single restored group whose backup is from before that table was filled.
- A trainer that names no part still makes up for another's abandoned load.
- No cluster was run under load with faults, and no real PyTorch mirror: the scripts make a mirror's `RecordLoad` calls themselves.
