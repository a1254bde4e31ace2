# A relay that one resumed group has fed witnesses for another

**Fixed.** CI found it, as a failure of `TestAClusterStartsWholeOnStoredFolders/5d53c00` in about one run of ten. It looked like a slow test, and was a wrong answer.

- **Cause.** An origin folder from before there were seals takes a relay as a witness if the relay has versions. Those of any group counted, since a relay may hold no partition of the group that asks.
  `freshet resume` resumes groups one after another. The first ones fed the empty relays at once, and a slower group then took those relays for witnesses.
- **How it shows.** That group says "was not waiting", and begins no era. If the origin is on a backup, a host can then serve a lower version than it has served before.
- **The fix.** A relay witnesses by its versions only if they are of the group itself, or if it has reported unsealed ones on this connection. A folder that was emptied keeps seals from its first row, so it never has those.
- **Left out.** Counting only the group's own versions is simpler, but an upgrade would then need a resume wherever a relay holds no partition of some group.
- **Test.** That test now resumes one node's groups five seconds before the others, so it fails without the fix and needs no luck.
