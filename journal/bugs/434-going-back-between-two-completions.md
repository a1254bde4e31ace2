# Going back to between two completions deletes most of the live release

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** A release was completed with 1,000 rows, got 4,000 more, and was completed again. A rollback, or the import of an export, to a time in between deleted those and exited 0.
- **Cause.** Both went by the first completion.
- **Fix.** The catalog records when the release was last filled: by a later `complete`, or by an import while it was live nowhere. Going back further deletes rows only with `--force`, or `--others delete`. Refusing all such times was simpler, but a bad import into a waiting release could then not be undone.
- **Test.** `TestGoingBackToBetweenTwoCompletionsDeletesNothingUnasked`.
- **Cost.** One more list of versions in the catalog. Such a rollback reads its history once more.
