# Tries against relays' verdicts, readiness beside a busy layer, and the beat

A model that had not written `f58724a0`, `a471f9f3` or `a0be460b` tried to break them, on four cores of a busy machine. No answer was wrong, and nothing was lost.

## What was found

- [A connection stayed open and mute after an answer had stalled](bugs/1770-connection-stays-open-and-mute.md). That is why `sick-relay --only slow-card` counted 5 of 6 hosts to the end.
  The first suspects were the new verdicts and the new way of catching up, but `bbf1eae2` did the same. The relay's sockets gave it away: bytes came in, and none went out.
- [A mended relay stayed sick for its stand-in's slow card](bugs/1771-mended-relay-stays-sick-for-its-stand-in.md). It is fixed in part.
- [A sick stand-in was excused too long](bugs/1772-sick-stand-in-is-excused-too-long.md). That was new.

## What held

Each run had 70 s of random faults, a bound of 12 s, and every answer checked against what was published.

| cluster | faults | answers |
|---|---|---|
| Three serving relays and two hosts | 17 cuts, slow cards, kills and stutters | 14 million |
| Twelve layers of up to 1 MB that kept changing, and hosts with cards of 30 Mbit/s | 13 restarts and pauses, some on old or empty folders | 6 million. All nodes were ready 4 s after the last fault |
| Three serving relays and no plain host, with the fixes above | 13 cuts, slow cards and stutters | 9 million |

With serving relays, a stand-in's card was also slowed just as its sibling was mended, in one direction and in both. The host never refused, and the work was back no later than on `bbf1eae2`.

## The tests that were changed

- `TestOfTwoRobbedRelaysTheOneWithWorkIsNotFoundSickForBeingSlow` and `TestTwoRobbedRelaysDoNotTakeLateRowsForACut` now have the starved relay say that rows wait. That is a narrower case than before, and on purpose: the old one cannot be told from a bad path.
  A real relay sets the sign whenever its intake is late. Both tests fail if theft excuses nothing, and the first fails if the judge does not remember the sign.
- `TestForwardedBlocksGatherForABeatUnlessASessionIsOpening` has the same assertions on a busy connection, and a new test covers the quiet one. It is as strict.
- `TestWorkDoesNotMoveBackToARelayThatStillFails` had never been seen to fail. It does if the relay need not prove sound.
- No test covered the rule that a cut from a sick sibling is no symptom. `TestARelayRecoversThoughItIsCutFromASiblingThatIsSick` now does, and fails without it.

## Leads

- Nothing here had real relays that were short of CPU or robbed, or relays with uneven shards. The beat was only read.
- With three relays, ten sessions fell back to raw rows because "the receiver could not decode a block". They all caught up. We did not look into why.
- A node gives each whole write 30 s, and under TLS that may be 256 KiB. So a client that takes under 9 kB a second can lose its connection, though bytes are moving.
- In one run, an origin node found itself sick while a relay's card was slow.
