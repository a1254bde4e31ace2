# A rollback over one huge delete held all its rows in memory

- **Who found it.** We left it open in [bug 161](161-deletes-leave-a-gap-in-the-history.md), and a model that listed the known failures raised it again.
- **How it showed.** A page of history had whole versions. Each node held all that one request had deleted, several times over, and the page had to arrive within a minute.
- **Cause.** We believed that two nodes' pages can be compared only at the end of a version, since members differ in their records with no value.
- **Fix.** Members do record the rows that have values in the same order. So a page ends after 4 MiB of those, and a query names its place by their count. A log keeps 16 bookmarks into its large blocks, because reading each part from its block's start would take quadratic time.
- **Cost.** A field in `ReadHistory`'s request and answer. The files are unchanged.
- **What is left.** A member still holds one request's deleted rows in memory until it has written them, when it applies the delete.
- **Tests.** Without the fix, `TestAHugeDeleteIsReadInSmallPagesOnWhichNodesAgree` got a page of 23 MB. `TestAWrongRowInAPartOfAVersionIsDisputed` checks the comparison, and `TestARollbackUndoesOneDeleteOfMoreThanANodeSendsAtOnce` the whole path.
