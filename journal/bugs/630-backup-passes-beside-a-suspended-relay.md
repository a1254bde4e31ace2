# A backup passed for current while a suspended relay was away

**Fixed.** The manual admitted it.

**How it showed.** A relay was suspended, and a backup was taken. The relay came back while all the others were down, and `freshet resume` had it fed. The origin was then restored, beside the other relays only. It went on by itself, without the later publishes.

**Cause.** A cold start did not wait for a relay that the log had as suspended.

**Fix.** [It waits for every relay](../a-resume-begins-an-era.md#every-relay-is-awaited).

**Tests.** `TestABackupDoesNotPassForCurrentWhileItsSuspendedRelayIsAway` and `TestAColdStartWaitsForARelayThatTheLogHasAsSuspended`.
