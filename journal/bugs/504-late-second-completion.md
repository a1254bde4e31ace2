# A lost second completion that comes back after `reopen` is believed

**Fixed.** Found by a model that tested restores, with a script on the real programs. The release went live with 100 of its 500 rows.

- **Cause.** Only a release's first completion was compared with the origin's record.
- **Fix.** A later filling counts too: it closes the origin at an override, and after `reopen` it takes the release back to loading. A release that the restored origin already has live stays so, since the operator has chosen it as it is.
- **Test.** `TestALostSecondCompletionVoidsAReleaseUnlessItHasGoneLiveSince`.
- **Cost.** The returned region's lookups fail until the release is filled again, or another is promoted.
