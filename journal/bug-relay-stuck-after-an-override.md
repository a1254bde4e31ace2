# A relay does not converge after a restore and an override

**Open.** In seeds 127 and 527 of `TestFaultsWhileTheOriginIsRestoredFromBackups`, a relay still refuses one partition two minutes after the override, when the faults have ended.
In one it is catching up after a start, and in the other it is stale. No wrong answer was seen.

**Found by.** A run of that simulation on 600 seeds.

**Cause.** It has not been traced.

**Test.** `TestARelayConvergesAfterFaultsAroundAnOverride`, which is expected to fail.
