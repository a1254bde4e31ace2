# Under the chart, a pod can read its neighbours' keys

**Open.**

**Found by** a model that read the journal.

**How it showed.** Each rendered origin pod mounts three keys.

**Cause.** The pods of a StatefulSet share one template, and so one Secret.

**Fix.** None was tried. `subPathExpr` would hide the others, but such a mount never sees a renewal. A StatefulSet for each node would do, but renames pods and volumes, so it needs a migration.

**Tests.** `TestAPodCanReadOnlyItsOwnKey` is expected to fail.
