# `promote --when-ready` during a cut failed the lookups that name no release

- **Who found it.** A model that tested loads and releases.
- **How it showed.** The command was refused before a region was cut off, and accepted during the cut. On its return the region switched, and such lookups failed from then on.
- **Cause.** Only the command looked for those lookups, and a silent region showed none. It also missed any that began while the switch was pending.
- **Fix.** The switch looks again when it is made, and waits unless the catalog says that it was forced. `freshet release list` says what it waits for. A lost host's last report counts too.
- **Cost.** A field in the catalog. A forced switch that is pending across an upgrade must be forced again.
- **Tests.** Without the fix, `TestASwitchThatWasLeftForLaterWaitsForLookupsThatNameNoRelease` timed out, since status never showed the switch waiting. `TestALostHostsLookupsThatNameNoReleaseStillCount` covers a cut inside the region.
