# A partial salvage could leave a tower without its seal

**How it showed.** A `--partial` salvage had a tower's weights and seals, but not the partition of its layout. The restored origin had written its own row of seals since.
The import took the weights, left the seals as newer at the origin, and exited 0. `load_dense` refuses weights that have no seal.

**Found by** reading the code. It was then shown on real processes.

**Cause.** The import fitted the layout and the seal to the weights only if the salvage had the layout's row, though it reads the layouts from the origin.

**Fix.** It does so if the salvage has any of the three rows that describe a tower (`hasModule` in [`snapshot/layout.go`](../../internal/tool/snapshot/layout.go)).

**Test.** `TestAPartialSalvageWithoutATowersLayoutTagsItsWeights`.

**Cost.** A few reads more in such an import.

**Tried against it.** A tester imported two partial salvages in both orders, one without the layout and one without the weights, onto a backup from before the layout, on real processes. The weights were sealed.
