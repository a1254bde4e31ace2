# Tries against the heard draws, new names and the stricter audit

A model that had written none of these changes read them, and then had about 20 minutes of runs.

## The heard draws (`70dc1d70`)

One script made 43 uses of `normal_` and `uniform_` after a load, with the package of `bbf1eae2` and with the new one. It found [1820](bugs/1820-the-wrapped-draws-harm-other-code.md), and restarts against real nodes found [1821](bugs/1821-a-sound-restart-is-refused-for-a-draw.md).

These held: `torch.compile` of plain tensors and parameters, export, fx, `torch.jit.script`, `vmap`, `grad`, meta and fake tensors, lazy modules, threads, and draws in FSDP, a `ShardedTensor` and a TorchRec collection. For those last three we checked only that nothing raises, on one rank. Tied weights were only read: each module that holds the weight loses its name.

By reading, a reset still gets through if it draws a weight in parts, or goes through the local shards of a sharded table.

## Callers' names and held marks (`a9a42066`)

- **1742** let a host serve where `bbf1eae2` refused: [1822](bugs/1822-a-new-name-hides-a-freeze.md).
- **1741** was only read. For a second after a pause, it also passes over a caller whose uptime had stood still and has now gained less than that. Such a caller's wall clock still shows the gain.
- **1740** says that only marks from before a meeting can look too young. A sibling that is frozen and thawed a little later could send later ones. But its check is as young as its marks, so the earlier hold would have ended too. We simulated that, and no old row was served, with the fix or without. The first relay saw a small jump in pings that had waited for it, and that began a new hold. A freeze in which those pings are lost is an untried lead.

## The mirror's undo (`e1e6020b`, `fa9f857c`, `c0f00548`)

We read these, and ran their tests. The removed tests were of the undone rule. Their replacement asks for every row, where they allowed some to be left out. `c0f00548` moved it to a table whose `ttl` is 30 days, so that no row can expire during it, and kept its assertions. In that form it still fails on the undone rule, with 50 rows of 100.

## The audit (`dd203c14`)

No line is weaker than its parent's. The count of resumes is the lesser of the old one and a new limit. Sweeps send no revision until there is another release. A loser is given a version only if no other write can be the loser. That takes excuses away, and lets `checkOrder` check that write too.
