# Tries against layers' memory, the relays' log and the deaf listener

A model that had not written them tested the fixes of 1212, 1262, 1263 and 1281. The machine was overloaded throughout.

## Found

- [1540](bugs/1540-a-busy-layer-fills-a-relays-disk.md): a busy layer filled a relay's disk.
- [1541](bugs/1541-small-layers-starve-a-large-one.md): small layers starved a large one.
- [1542](bugs/1542-a-hung-disk-keeps-replaced-layers.md): a hung disk keeps replaced layers.
- [1543](bugs/1543-layers-under-way-stop-growing-rows.md): layers under way stopped rows.

## What held

- Random kills, old and empty folders, pauses, cuts and changing memory limits, beside eight layers of up to 6 MB. No answer for ten million rows was wrong, and all copies converged.
- A node with no capabilities answered its own site and feeds, and ignored another site. That held over IPv4 and IPv6, on three kinds of wildcard address and on fixed ones, after kills, and after `networks` changed both ways. A second node on its port never started.
- The race detector found nothing in `feed`, `replica`, `budget`, `link`, `store` and `checkpoint`.
- Nine of the new tests had not been seen to fail. Each failed with a bug planted in what it covers.

## The altered tests

Those of `feed`, `replica`, `checkpoint` and `port` only follow new signatures, and are as strict. So is the planted bug `other-sites-are-answered`. The audit is stricter, since every node now lacks all capabilities, and not only two in one scenario.

## Leads

- **A relay can still pass a small limit by a little.** Three runs, before and during the fixes here, peaked 2 to 6 MB over limits of 224 to 287 MB. Layers may take half of the margin, and garbage nearly all the rest. After the fix of 1543, none of the last runs did.
- A relay keeps a replaced layer for each slow host, which may starve it as a hung disk does.
- With a target of over 40 minutes, a claim loses its place in line before its copy asks again.
- A node on a wildcard address that cannot list its interfaces now drops its filter, where it kept the last.
- Not tried: losses of power, full disks, salvages, older folders, and the charges of 1263 on real links.
