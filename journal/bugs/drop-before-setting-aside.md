# An override dropped a host's table before the host had set it aside

**How it showed.** The backup had no rows of a table. After the override a host dropped that table, and only then set the partition aside, without those rows.

**Found by.** The simulation of restores, in seed 589.

**Cause.** A relay passes a drop on at once. It had yet to get the override's marks, so its position still named the lost log, and the host saw no override coming.

**Fix.** A drop from a later era than its sender's position counts as an override that has lost the receiver's rows.

**Test.** `TestAHostQuarantinesItsRowsBeforeAnOverrideDropsTheirTable`.

**Cost.** A host that had lost nothing may set a partition aside, if its relay learns of an override and a drop together.
