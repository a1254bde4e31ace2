# Audits beside rounds

## The problem

A host that is too slow for its relay's blocks goes from [round](rounds-in-place-of-backlogs.md) to round, and serves. Three rules put off a comparison of values until it had caught up, which it never does.
So it was never [verified](bugs/1830-slow-host-is-never-verified.md) or [audited](bugs/1832-slow-host-is-never-audited.md).

## The rule

**A comparison of values does not wait for the log's end.** It needs no level receiver to be right. A row that the receiver lacks differs, and is sent as a repair, so at worst it costs one more round. Such a row is merged as usual, and does not count as mended.

- A verification goes ahead of the round, since its receiver serves nothing. Like an opening comparison, it takes its session off the log if blocks hold it up.
- Its receiver asks once its frontier has passed the session's start. Until then it could not be restored anyway, and dense layers that are under way would be sent twice.
- An audit may spend as many bytes as the round, for the round's first sixteenth of a target. After that it has 2%, so that a host near its bound hardly pays.

| other option | verdict |
|---|---|
| Ask after 20 s, and let only verifications go first | The tester's patch, which was ready in 44 s. It leaves audits out. |
| Begin only after a round in vain | Not built. A host that is short of CPU often ends its rounds in the log, and falls off again. |
| Leave rows with recent stamps out of the audit | Not built. The receiver has no stamps, so it could not leave out the same rows. |
| Ask about each range just as the round has passed it | Not built. It would need almost no repairs, but a turn on a thin card is a small part of a range, and rows change between turns. It is the next thing to try. |

**What we got wrong.** We first let an audit have 16 questions out in any round. A question is cheap, and its repairs are charged only afterwards, so a round of 6 steps took 14. That test also asked larger questions than a host gets. A round that is no longer young now allows one question at a time.

## What was measured

Each figure is one run, on three crowded cores, and we did not keep the stolen time. No answer was wrong, and the serving host refused nothing.

| the host | what we timed | `c18d1f92` | now |
|---|---|---|---|
| A card of 1.35 Mbit/s, for 20,000 rows that each change once a second | ready after SIGTERM | not in 180 s | 48 s |
| | `freshet verify` | not in 120 s | 39 s |
| Half of the CPU that it needs, for 60,000 such rows | ready after SIGTERM | 43 s | 53 and 58 s |
| | `freshet verify` | not in 240 s | 230 s. Another run was ended at 90 s |
| | its worst lag meanwhile | 33 s | 42 s |

A host that is short of CPU did not show bug 1830, and may now be ready later. Its audit is slow. We think that is because it spends most of its time far back in the log, where an audit has no turn, and each answer waits behind full sockets.

## Two leads that needed no change

**The lag on a thin card rises to 40 or 60 s, though all rows cross in 10.** A partition whose round does reach the log forwards blocks again, and loses ground. It goes back to rounds only after lagging for one and a half sixteenths of a target, which is 56 s by default.
That is our reading of the code. It fits that the worst lag was 46 s under a target of 10 minutes, and 27 s under one of 2 minutes. So a shorter bound brings a smaller spike with it.

**Such a host also takes rounds from the other relay.** It does, but only for moments. We logged each change of session on two hosts for 80 s, and a partition had two senders for about 3 s of those.
Nearly always the importer had been silent for three pings, as TCP is after losses on a full card. Waiting longer would delay every host after a relay's death, so we left it.
