# A damaged log filled a disk of the documented size

**Fixed.** Found by a model that tested the origin and its disks. The node exited at every start, 65 times in a row.

**Cause.** It kept its checkpoints, a copy of them, the damaged log, and the rows of that log: over five times its rows, before it fetched anything.

**Fix.** If the damaged log takes over a quarter of the free room, each checkpoint is deleted once its copy is durable. The log's files are emptied once every group has set its rows aside, and the new log says so. They are not deleted, since they show that a log was lost.

**Test.** `TestANodeWithALongDamagedLogRejoinsOnADiskOfTheDocumentedSize`.

**Cost.** On such a disk nobody can study the damaged log, and a salvage must be given the folders that were set aside.
