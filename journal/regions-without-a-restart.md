# Regions and links change without a restart

Adding a region meant restarting every origin node and relay in turn: 11 nodes and 95 s in a small trial, and over 200 nodes in the prescribed shape.

We expected to need stages in the catalog, as a change of relays does. None was needed. Budgets, peers, sites and routes already followed the file, and the catalog already records a new region at once.
A feed to a new region is made at its first subscription or note, as for one that returns from a detour. Four things were missing:

- The exporter's list of regions was fixed at the start. It now also frees the feeds of a region that has gone.
- The witness of loans followed the catalog only for regions in its own file, which may now come second. It follows all.
- A relay must pass over the offers of a site whose link has gone, since that connection lingers for seconds.
- A relay refuses a file that lacks its own region. Routing has no meaning for it.

As before, a removed region stays in the catalog.

Two cases in the configuration's test of `CanBecome` expected a changed region or link to be refused, and now expect it to be taken.
`TestRegionsAndLinksComeAndGoWithoutARestart` adds a region, adds and removes a link between regions, and removes the region, checking the rows each time.
