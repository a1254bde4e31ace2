# A region that returned 33 loads after a restore fell back to the old release

- **Who found it.** A model that tested restores. [25](25-lost-catalog.md) had left it as a limit.
- **How it showed.** A region served `v2`, which the backup lacked, and was cut off while one table was imported 33 times. On its return, readers got `base`.
- **Cause.** A lineage names 64 catalogs, and any older one was taken for an ancestor. So the region gave up its lost catalog unread.
- **Fix.** A catalog also keeps the newest revision of each author, for good. [The entry on bounds](../bounds-of-memory.md) has the design. [1230](1230-old-backup-leaves-tables-open.md) had the same cause.
- **Test.** `TestALostCatalogIsNeverTakenForAnAncestorHoweverOldItIs` failed with "the region gives up the lost catalog unread".
