# A returning relay's verification waited for an audit

**Fixed.** No answer was wrong. The wait was shown in the simulation and with real processes. That it is what happened on separate machines is inferred, since no log line tells of an audit or a verification.

**How it showed.** In [`three-million.yaml`](../../lab/machine/three-million.yaml) on `042093c9`, a relay with 24 partitions of 325,000 rows lost power. Its sibling filled it, four partitions at a time, and its shard went on answering.

| seconds after the relay's start | |
|---|---|
| 4 | It has loaded its disk. |
| about 10 | The origin's audit is due. The lab had scaled `audit_every` from an hour to 72 s. |
| 19 | Partitions 16 to 19 have caught up. They, and each earlier four, are ready within 9 s. |
| 26.5 | Partitions 20 to 23 have caught up. Status says from now on that partition 20 "is catching up after a start". |
| 69 | The writes end. |
| 71 | The relay is ready. |

Neither machine was starved. During those 45 s both were half idle, with 9% and 3% of their time stolen.

**Cause.** A copy that has loaded rows from a disk is not ready until its sender has [verified](../../internal/feeding/feed/verify.go) them.

1. A relay that has been audited asks for an audit of each of its sessions, also of one that is still being filled.
2. That audit can begin once the session has compared. The receiver asks for its verification only when it has caught up, which is a round trip or two later.
3. A verification followed any audit that was running. The audit then stopped pausing, but it still had only one question under way, where a verification has 16.
4. A question to a node that serves is about one range, and such a partition has 1,024. While other partitions forward blocks, the connection [rests](../../internal/feeding/mux/rest.go) for 40 ms between turns.

So the audit takes 1,024 times 40 ms, which is 41 s, and the verification a sixteenth of that. Together they make 43.5 s, and the relay took 44.7. The wait grows with a partition's rows.
Without writes there is no rest, so it also ends soon after they do. A host that restarts from its disk goes through the same code.

**What was run.**

| | without an audit | with an audit that is asked for during the fill |
|---|---|---|
| the simulation, 12,000 rows a partition: seconds until the relay is restored | 0.76 | 2.04 |
| the same with 40,000 rows | 1.0 | 6.1 |

We also changed a copy of `bench/shard` to have 16 partitions of 325,000 rows, one host and 250,000 rows a second, and to ask for one audit once the returning relay had loaded its disk. Each line is one traced run, and neither had a wrong row.

| | sessions whose audit had begun first | their wait, s | the relay's return, s |
|---|---|---|---|
| before | the last 4 of 16 | 46 to 47 | 59.4 |
| with the fix | 2 of the last 4 | under 0.01 | 11.5 |

So the wait ends by itself under load. On separate machines it probably ended at about the same time as the writes by chance.

Two earlier runs asked for audits again and again, and did not show the wait. In the one that we traced, every verification began ahead of the waiting audit. A session cannot join a [joint audit](../../internal/feeding/feed/joint_audit.go) that is running for the hosts, which is probably what spared those, and the earlier partitions above.

**Wrong guesses.** We first suspected that a relay which imports while it is filled never gets its proof of freshness. The one line that pointed there was about partition 2, which was ready within 5 s.

**Fix.** A verification compares every value, so a running audit gives way to it in [`continueAudit`](../../internal/feeding/feed/audit.go): it asks no more, waits for the answers that are under way, and begins again afterwards.

**Test.** `TestAVerificationDoesNotWaitForAnAudit`, in the simulation, restarts a relay with and without an audit, and requires that the audit ends too. The runs with real processes above had an earlier writing of the same change.
