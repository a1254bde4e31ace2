# `retire` deletes a release that a ranker has just begun to read

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** It went by reports that were seconds old.
- **Fix.** It records a revision, and waits for reports that carry it.
- **Test.** `TestARetirementSeesALookupFromJustBeforeIt`.
- **Cost.** A few seconds for each retirement.
