# A model with no chosen release keeps readers from every other's switches

**Fixed.** Found by a model that checked a record of clients' requests, with a script on the real programs. The fix of 518 caused it.

- **Cause.** Such a region's nodes gave their whole description the lowest revision.
- **Fix.** They give the true one. A reader keeps the last live release of a model that has none.
- **Tests.** `TestAModelWithNoChosenReleaseKeepsItsLastAndHoldsNoOtherBack`, and its twin in Python.
- **Cost.** 518 is closed only for readers with the new library.
