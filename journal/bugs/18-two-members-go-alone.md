# An override told two running members each to go on alone

**How it showed.** The audit's `override-early`: two members had not yet reconnected when the override came. Each went on alone, and the shorter log could win.

**Cause.** The command told every node to act, and each decided by whom it heard at that moment.

**Fix.** Rule 3 of [the design](../rescues.md). The command calls `PlanOverride` on every node, naming those that answer it. A node waits until it has heard all of those itself, and they have had 3 s to elect a leader.
Only if exactly one would act is that one told to. Its era and the override's entry are one write, which also closes the gap in which a crash left an override unrecorded.

**Tests.** `TestAnOverrideWaitsUntilTheRunningMembersHearEachOther`, `TestAnOverrideHasAtMostOneNodeAct`, `TestAnOverrideThatIsCutShortIsRecordedOrHasNotHappened`, `TestRestoresAndOverrides`, and the audit's `override-early`.

**Cost.** A new call, and the command refuses while a node of an earlier release is up. Two running nodes that cannot reach each other block it until one is stopped.

**Found by** the audit, for the list of known bugs.
