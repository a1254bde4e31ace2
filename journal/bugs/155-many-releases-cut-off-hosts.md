# With many releases, relays hang up on every plain host

**Fixed.** Found by a model that tested feeds, with a script on the real programs.

- **Cause.** A report names each release twice, and was limited to 4 KiB.
- **Fix.** The limit follows from those on models, releases and names.
- **Test.** `TestAHostsReportHasRoomForEveryRelease`.
- **Cost.** Up to 8.5 KiB more for each report.
