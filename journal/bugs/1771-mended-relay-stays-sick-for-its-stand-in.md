# A mended relay stayed sick, because rows piled up at its stand-in's slow card

**Fixed in part.** No answer was wrong. `bbf1eae2` has it too.

**Found by** a model that [tested the verdicts](../tries-against-verdicts-and-stalled-answers.md) with real processes.

**How it showed.** A region had two dedicated relays and a host, 10 Mbit/s of rows, a target of 20 s and a bound of 30 s. The first relay lost 30% of its packets until two senders had found it sick.
It was then mended, and what reached the second was limited to 3 Mbit/s. The work stayed with the second, and the host refused.

**Cause.** A third sender still fed the first relay, and those rows piled up at the slow card. The stand-in complained of that, and any such complaint was a symptom of the relay under a verdict.
So that one stayed sick, was sent no padding, and could be no witness against the stand-in.

**Fix.** After a verdict about intake, a complaint is no symptom while the sender's own rows do not get to the stand-in either.

| | seconds from a verdict about intake to its end | runs in which the host refused |
|---|---|---|
| `bbf1eae2` | 49 | 1 of 1 |
| before the fix | 24, 41, 54 | 1 of 3 |
| with it | 7 to 11, in four runs | 2 of 7 |

So the verdict ends sooner, but these few runs do not show fewer refusals. Three of the seven lacked [the shorter hold](1772-sick-stand-in-is-excused-too-long.md). The middle column leaves out three runs. In those at most one sender found the relay sick for its intake.

**What is left.**

- In one run the loss showed as a cut, and the relay got its work back only about 45 s after it was mended. The fix leaves out verdicts about cuts, because a relay that really is cut from its region must not be given all the work.
- In another the verdict ended after 8 s, but a partition came back only 33 s later, when the stand-in was found sick. The relay was probably [waiting for its sibling](../a-move-is-an-experiment.md#what-stands-in-the-way) to compare with it. That was not traced, and no test shows it.

**Tests.** `TestWorkMovesBackThoughRowsPileUpAtTheStandIn` failed before the fix. `TestARelayThatWasCutOffTakesOverFromAStandInWithASlowCard` is expected to fail.
