# A host that met a replaced relay forgot the new ones

**How it showed.** The relay in a host's `--relay` was down while both relays were replaced. It came back for 5 s while the region was cut off, and the host restarted meanwhile. The host never became ready again.

**Cause.** A host believed the first relay that answered, and replaced its remembered addresses with that relay's list.

**Fix.** A host only adds addresses. It drops the others once it is ready, and a description has every relay that its catalog has. It also [saves its catalog](55-forged-catalog.md) now, so it dials the new relays whoever described the cluster.

**Test.** `TestAHostThatMeetsAReplacedRelayStillFindsTheNewOnes`.

**Cost.** A host that is not ready goes on asking relays that are gone, for up to a second each.

**Found by** the review that made the list of known bugs.
