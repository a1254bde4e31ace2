# One stale file makes imported rows expire early

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** Publishers heard `has_ttl` from one node's file, and renewed nothing, while the groups expired by most files.
- **Fix.** A node tells of a ttl that any origin node's file has. One that has just started knows only its own until its first poll is answered.
- **Test.** `TestEveryOriginNodeTellsOfATTLThatOnlyItsFileLacks`.
- **Cost.** Origin nodes poll each other every second, also with no ttl.
