# A merge in flight could land over a row that an import had just found right

**Fixed.** Found by a model that read the code of [the rule for salvages](../salvage-only-on-proof.md). It was shown on the ledger, and not on separate processes.

**Cause.** A rescue judges its rows, and then proposes an entry. That entry was refused if a row had been written in between, but not if the table had been compared.
An import could note its comparison, and read the old row, within that one round trip.

**Fix.** A comparison overtakes a rescue as a write does, so the rows are judged again.

**Test.** `TestARescueThatAComparisonOvertakesWritesNothing`, which failed before.
