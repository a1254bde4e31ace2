# `import --layout` is refused with `--release`

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** It found no module named `tower@v2.*`.

**Cause.** The template was read without the release's short names.

**Fix.** It is read with them.

**Test.** `TestATowerWithNoLayoutGetsOneInARelease`.
