# Retiring a release stalls the live one

**Fixed.** Found by a model that tested feeds, with a script on the real programs.

- **Cause.** Tables were dropped one after another, and each drop ends the model's sessions.
- **Fix.** One log entry drops all of a release's tables. Sending many single drops together was tried first, and only shortened the stall.
- **Test.** `TestARetirementDropsAllItsTablesAtOneVersion`.
- **Cost.** A new kind of entry, and a field in `DropRequest`.
