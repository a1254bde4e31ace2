# Status called a relay safe to stop that a cold start still needed

**Fixed.** Found by a model that tested the origin and its disks. The origin lost power while the relay was being removed. Once it was stopped, nothing was published until a `resume`.

**Cause.** A group strikes a relay from its register only once it is witnessed, and status did not ask whether it was.

**Fix.** Status says "do not stop it yet" while any group is unwitnessed, behind or without a leader.

**Test.** `TestARemovedRelayIsNotSafeToStopDuringAColdStart`.

**Cost.** None.
