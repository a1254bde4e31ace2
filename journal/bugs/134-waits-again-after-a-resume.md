# A group can wait again after a good `resume`

**Open.** Found by a model that read the journal and the documents. Seen twice, not reproduced, and without a test.

The operator's word is kept only in memory, and the leader answers after 2.5 s whether or not the others have it. Running `resume` again ends the wait. Whether [a stuck disk](126-stuck-disk-holds-a-cold-start.md) or [a removed relay](125-cold-start-waits-for-a-removed-relay.md) caused the long waits in `chaos` is not known.
