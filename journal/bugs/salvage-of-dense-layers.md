# A salvage with several dense layers could not be imported

**How it showed.** The import stopped with `it has no layers.versions for its rows: salvage again`, part way, and salvaging again did not help.

**Found by.** The audit, in `restore-host`.

**Cause.** A file has one list of versions for all its layers. The import reads each layer as a block of one row, and wanted a list of that length. So it failed whenever two layers fell in one partition.

**Fix.** A layer's version is found by its place in the file's ids.

**Test.** `TestASalvageBringsBackDenseLayersThatShareAFile`.

**Cost.** None.
