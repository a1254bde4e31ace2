# `Load.Parts` took a batch with an id twice

**Fixed.** It was a lead from a model that read the clients, and the model that fixed it showed it.

**Cause.** Only the origin checked, and it sees one part at a time. An id that was both written and deleted was deleted in silence, and one that was written twice was refused or not by how the pacer cut.

**Fix.** `Parts` makes the origin's check on the whole batch first, at the cost of one hash for each id.

**Test.** `TestAnImportWaitsNeitherInAnEmptyClusterNorForARegionPastTheBound`.
