# A host that was moved to another region took its clients backward

**Fixed:** [every restarted copy waits for its frontier to pass its start](../one-rule-for-a-restart.md), in whatever region. The promise that a host needs only its relays was withdrawn. What follows was written while that promise stood.

**How it showed.** A host of europe was started again under its name and address, on an empty folder, in a region that was behind.
A `Host`, a scan and a `Reader` of europe then all got an older version of a row from it.

**Cause.** A restarted host is restored once it has caught up with its region's relays, since whatever it served came from them. That does not hold if it served in another region.
A folder names its region, but an empty one cannot. And no client checked where an answer came from.

**Fix.** Each answer names the host's region. A Go `Host` stays with the region in which it first met its host, and the Go and Python `Reader`s with that of the relay which listed it. They refuse any other.

**Tests.** `TestNoClientFollowsAHostIntoAnotherRegion`, `test_a_reader_takes_no_answer_from_a_host_of_another_region`.

**Cost.** A new field in both answers.

**What is left.** A client that first meets the host in its new region is served that region's rows, which may be older than what the same name served to others before.
`TestAHostThatIsMovedToAnotherRegionDoesNotGoBackwardForANewClient` shows it, and is expected to fail.

Little but the name carries over. With TLS the host needs the new region's certificate, and a relay [refuses a host](../../docs/configuration.md#clients-of-another-site) whose address is in another site.
So the address stays the same only where both regions share a network, as on the test's one machine, or where it is a DNS name or the `networks` were changed.

**Why any fix breaks another promise.** Asia is cut off. A process starts there on an empty folder, and a new client asks it for a row. Compare two runs, which are the same in Asia from first to last:

1. The process is a new host, or one of Asia's that has lost its folder. Nothing of its name has served elsewhere.
2. After the cut began, a host of that name was started in Europe, served a newer version, and was stopped.

The process, its certificate, Asia's relays and the client are in the same state in both, so they do the same. In the first the host must answer: it is [promised](../../docs/guarantees.md#2-never-backward) to need only its relays.
So it answers in the second, and Asia has only the older version. Nor can Europe prevent the second: its host too is promised to need only its relays, whatever has become of Asia.

| considered | why not |
|---|---|
| The certificate names the region | It does. It cannot say what was served under another. |
| The origin records each host's region | The record cannot reach Asia. A new host would have to wait until every region had confirmed it, or for the bound. A cut of one region would then delay new hosts in all. |
| A host on an empty folder waits for all that was published before its start | That is minutes on a full link, and for ever in a cut. |
| A host is its region and its name | That is what the guarantee says, and each answer names its region. A new client has no earlier region to hold it to. |

**Found by** the review that made the list of known bugs, as a lead without a test.

**What was built, and how it failed.** The third row was built, and so was the same wait for every restarted host, since one that returns to an earlier region with its old folder goes backward too.
With either, the moved host never gives the older version. But it gives none for as long as the cut lasts, and nor does any of Asia's own hosts that has lost its disk.
Both of this bug's Go tests failed after waiting four minutes for an answer. So did two tests of plain use, `TestAHostIsRestoredByItsRelaysAlone` and `TestOnlyAHostThatLacksARelayHurriesTheFrontier`, at once.
Neither was kept: [the same attempts](two-relays-under-one-name.md) have their costs. Give a host a new name and address when you move it to another region.
