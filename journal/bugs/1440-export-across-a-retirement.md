# An export that overlapped a release's retirement exited 0 with an empty model

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** During an export, the operator promoted a new release and retired `base`. The export deleted the files that it had written, and exited 0 with no rows. Its restore exited 0 too, and readers found nothing.

**Cause.** The export read the live releases once, at its start. A retirement removes the receipts, so it took that for a new load, and read the emptied tables again.

**Fix.** The export reads the releases again after its last row. It fails if one has ended that was live at its start, or that was asked for. Any other that has ended is left out, with its files. Our first fix missed a cluster that had only `base` at the start, which records no release as live.
Older exports may name a live release that they have nothing of. A restore now takes those for exports that do not say, and so leaves no empty release live unasked.

**Tests.** `TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime`, and a case in `TestWhichSwitchesFollowAnImportIntoAnotherCluster`.
