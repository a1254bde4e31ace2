# A rollback kept the options of the model that it had undone

**Fixed.** Found by a model that tested receipts. After a model was replaced by one with other options, and rolled back, stand-ins with the undone options scored the restored rows, and the right ones were refused for good. It took a model with no tower.

- **Fix.** A receipt remembers its last four options, each with the time at which it ended. A rollback that finishes takes those of its restore point. Before those four, nothing is compared, as after an import.
- **Tests.** `test_a_rollback_brings_back_the_options_of_its_rows`, `TestAReceiptKnowsItsLastOptionsAndGuessesNoEarlierOnes`.
