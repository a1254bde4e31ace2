# A new host answered callers of any site until a relay had spoken

**How it showed.** A host was started on an empty folder while its relays were down. A job in another site kept calling it, and the lookups that it refused took 2.6 times a budget.

**Found by** a tester of [the fix for callers that nothing places](caller-that-nothing-places.md).

**Cause.** A host learns where the sites are from a relay, or from its folder. With neither, it took every caller to be in its own.

**Fix.** Until it knows, a host serves only callers in its own subnet. It has no rows to give the others anyway. A plain HTTP probe of theirs gets its usual answer, in a few bytes, and anything else is reset before TLS.
They are not told that they are in another site, since a Reader would then never come back. Each try counts as a refusal, so an address that keeps trying [gets no answer at all](callers-in-no-budget.md). That ends within a second of a relay's answer, if it is then placed in the host's site.

**Tests.** `TestAHostThatHasHeardFromNoRelayKeepsItsCallersWithinTheBudget` and `TestAMapThatHasBeenToldNothingPlacesOnlyItsOwnSubnet`.

**Cost.** While such a host waits for a relay, it looks down to gRPC and TLS callers in other subnets, and they cannot read why. A prober there that asks [20 times in 10 s](new-host-blocks-its-prober.md) is not answered for a minute, even at `/livez`.

**Left.** The first tries of each address are [in no budget](first-try-of-a-refused-client.md), as at any host.
