# On a thin way back, a relay never got through its checks after an override

**How it showed.** In seeds 127 and 527 of `TestFaultsWhileTheOriginIsRestoredFromBackups`, a relay still refused one partition two minutes after the override, when the faults had ended. No wrong answer was seen.

**Found by.** A run of that simulation on 600 seeds.

**Cause.** After an override a relay asks the origin to vouch for its rows, and in the end names singly those that differ. One such `Check` could have 1,024 ranges, or 11 KB, whatever the link.
Here one of 310 rows took over 2 s at 1,500 bytes a second, and no ping can leave while a message does. The simulation's origin took that for silence, and hung up. Each new session began its checks again, and ended at the same one.
A real socket counts bytes as a sign of life, and would have stayed open. But its pings would have waited as long, and [the relay is judged by those](82-narrow-way-back.md).

**Fix.** A `Check` is cut to the size of the connection's turns, as rows are.

**Tests.** `TestARelayConvergesAfterFaultsAroundAnOverride` and `TestNoCheckIsLargerThanItsLimit`. Seed 527 had ceased to show the bug as other code changed. At cac18d5 both seeds fail, and both pass with this fix alone.

**Cost.** More and smaller checks on a link whose turns are under 11 KB. At most 32 are on their way at once, as before.
