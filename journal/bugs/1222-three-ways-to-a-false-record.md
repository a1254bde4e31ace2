# Three ways in which the catalog recorded what was not so

A model that read the journal found these among the limits that earlier fixes had left.

| how it showed | cause | fix | test, and how it failed |
|---|---|---|---|
| A trainer with `initial=False` ended a killed trainer's load of a served table, so a half-replaced table counted as whole. | Trainers share one load, and the successor's end counted for the part that had been killed. | A load records whether it leaves rows out. If such a trainer takes the place of one that did not, an `Abandoned` load keeps the table open and served, until a later trainer has published all of it. | `TestATrainerThatLeavesRowsOutMakesUpForNoKilledOne` found the table whole. |
| A bit that flipped in the origin's catalog entered the next one under a good checksum. | The check ran once a second, and an edit could come between. | The parent is checked after the entry has been encoded. So is a catalog that answers a poll, or is signed again. | `TestACatalogWithAFlippedBitIsNeitherPassedOnNorBuiltOn` got no error. |
| A rollback or `export --at` passed rows that were trained with other options, if those had changed five times since. | A receipt kept four sets, and said that there had been none before. | One more entry stands for all earlier sets. It is one of them if they score alike, and otherwise a mark that differs from any options. After an import with no options, a rollback is compared with the last ones, which rankers still use. | `TestARollbackIsRefusedRowsWithOtherOptionsHoweverOftenThoseHaveChanged` got no refusal. |

**Rejected on paper.** The origin could refuse the trainer with `initial=False`, as it does in a first load. That would stop a program which works today, while hosts serve the table either way.

**What is left.** A checkpoint's files have no options, so nothing shows that an imported one was trained with others. What `4783cbfe` had already forgotten still counts as none, until it has left the history.
`TestAReceiptKnowsItsLastOptionsAndGuessesNoEarlierOnes` now wants the mark where it wanted none.
