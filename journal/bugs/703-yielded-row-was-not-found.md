# A write was acknowledged at a version at which its row was not found

**Fixed.** Found by the audit's check `absent`, which a model ran against rescues.

- **How it showed.** A row did not exist. A request to write it was refused at version 10, another writer created it at 12, and the second copy yielded, with version 10. A host at 11 said "not found".
  So a program that waited for its version was told that its new row did not exist.
- **Cause.** "Not found" carries a frontier, and not a row's version. So a yielded write cannot be hidden between two versions of a row that is absent.
- **Fix.** The leader notes which of a refused request's rows are absent at the refusal's version. A copy does not yield to their creation. It is refused again, and reserves them as it does [against deletes](701-deletes-starve-a-far-writer.md).
- **Tests.** `TestNoWriteIsAcknowledgedAtAVersionAtWhichItsRowWasNotFound`, which failed first, and `TestASlowTrainerNeverYieldsToTheCreationOfARowAndIsNotStarvedByIt`.
- **Cost.** A lookup for each row of a refused request, and no publish follows a refusal in a merged entry. Eight near writers of two rows landed about 865 batches each in 3 s, against 855 before, in one run of each.

Answering with the other writer's version would need none of this, but one version would then name two values.
