# One model's large layers kept another's tiny one out until it was refused

**Fixed.** Found by a model that tested [the fix of 1541](1541-small-layers-starve-a-large-one.md), which caused it.

**How it showed.** Two relays had room for their layers and for a second copy of the largest. A model with a bound of 180 s published four layers of 40 MB over a link of 10 Mbps.
Another, with a bound of 15 s, had a layer of 40 kB. Both relays refused it for the last 30 s of a run of 45, in both of two runs. They did not without the memory limit, nor before that fix.
It takes several groups: with one, no second large layer asked for room while the first was under way.

**Cause.** A claim that would fit once the transfers under way had ended held up every later one. But a transfer may take much of its own model's target, which can be far beyond another model's bound.

**Fix.** The room knows each transfer's target. A claim that is next holds up only those whose target is at least that of the transfers which it awaits. So nobody waits in line for a transfer that is slower than their own may be.
The large layer still gets in: once the slow transfers have ended it awaits only fast ones, and then holds those up too. In the same run the small layer's age was at most 1 s in each sample.

| option | verdict |
|---|---|
| Let tiny layers pass the line | Not built. A layer of a few MB would be held up as before. |
| Always let the shorter target go first | Tried. Bug 1541 comes back between models, and `TestAFastModelsClaimsDoNotKeepASlowOnesOut` fails. |
| Order the line by deadlines | Not built. The fast model is held up again as soon as the slow one's deadline is near. |

**Test.** With the old rule, `TestAClaimIsNotHeldUpForATransferWithALongerTarget` saw the fast model refused, though it had room.
