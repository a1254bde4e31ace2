# After a salvage of two models, one answered "not found" for every row

**Fixed.** Found by a model that tested restores.

**How it showed.** Two models each served a created release, and the origin was lost. The import of the salvage named only one release to promote. After all the steps of the manual, readers found none of the other model's 1,000 rows, and status said "All is well."

**Cause.** The check returned at the first model. It was also the only protection: a new cluster serves each model's first release, and a salvage, unlike an export, left that empty release open to lookups.

**Fix.** The import names every model at once, and also every release that must be created. A salvage now keeps the release that the old cluster had left open, as an export does, so hosts refuse it until the switch. An operator who misses a message gets refusals, and no wrong answers.
A run of the import after the switch closes that release. Only going back to it needs that.

**Not chosen.** Having a salvage promote by itself. Its catalog may be that of a region which was cut off before the last switch, so the choice stays with the operator.

**Test.** `TestASalvageOfTwoModelsNamesBothReleasesAndServesNeitherFirstOne`. Without the fix the import printed one command where two were due.
