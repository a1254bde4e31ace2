# An import keeps raw ids that have lost their slots

**Fixed.** The manual admitted it, and a model that classified the open bugs listed it.

- **Cause.** `--others auto` kept the rows that a checkpoint lacks. Under managed collisions such an id should get the shared row, and rankers gave it its old one.
- **Fix.** `auto` deletes them, as a mirror does. Refusing without `--others` was the other option, but the right result is known: the import has checked that the map covers every slot.
- **Test.** `TestAnImportOfSlotsDeletesTheIDsThatHaveLostTheirs`.
