# `promote --when-ready` on a restored origin takes a region back

**Fixed.** Found by a model that tested the operator's tools, with a script on the real programs.

- **Cause.** The live and the next release shared a revision, so setting one made the other look new.
- **Fix.** Each has its own, and they are merged apart.
- **Test.** `TestASwitchForLaterDoesNotOutdateALostOne`.
- **Cost.** A field in the catalog.
