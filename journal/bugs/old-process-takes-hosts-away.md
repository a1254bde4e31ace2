# A moved relay's old process took hosts away from the new one

**How it showed.** A relay was moved, and its old machine booted again with its old file. Its sibling died. A host then refused for 20 to 60 seconds at a time, beside a healthy relay. No answer was wrong.

**Found by** a tester of [the fix for two relays under one name](two-relays-under-one-name.md). The bug is older than that fix.

**Cause.** A host dials the addresses of whichever relay last described the cluster, since its catalog may be the older. The old process describes itself as the relay.
Connected to that, the host counted itself as fed, and asked again only every 15 to 45 seconds, at random.

**Fix.** A relay begins by sending its catalog. So an address at which the host has met a relay, and which its catalog does not have for that name, [has been left](../../internal/node/host/moves.go).

- A description with such an address is believed only if no other relay answers. The host also asks at the recorded address.
- It asks again within seconds while it is connected to such a process, or is not ready and lacks one of its relays.
- It forgets what it has met when it goes stale, since it may have missed a move back.

This only says whom to dial. What a host needs before it answers is unchanged.

**Tests.** `TestAMovedRelaysOldProcessDoesNotKeepAHostFromTheNewOne`, `TestAHostDoubtsOnlyAnAddressThatItHasSeenARelayLeave`.

**Cost.** A host in one of those two states asks for a description every 2 seconds or so, as one with no relay does. A host that has never met the old process may still turn to it once, for a few seconds.

**Not chosen.** To ignore every description that differs from the catalog would strand a host that was down while its relays moved.
