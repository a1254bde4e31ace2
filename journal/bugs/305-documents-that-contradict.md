# The documents contradicted each other in 19 places

**Fixed.** Found by a model that listed the documents' promises. Most were a general statement on one page, and its exception on another. They were settled by reading, and no test covers them.

| subject | what holds |
|---|---|
| a guard's refusal | A `Publish` may still publish its parts for other Raft groups. |
| the same bytes again | A `ttl` is a second exception to keeping the version. |
| `/readyz` | It passes while any model is ready. |
| a large lookup | Over 580 KiB gets `RESOURCE_EXHAUSTED`, and too many ids `INVALID_ARGUMENT`. |
| an answer's checksum | Both clients take a missing one for a wrong one. |
| `c7ff1788` in the changelog | The table in docs/upgrade.md. No stored folder of that version is tested. |
| a relay that was dead for 15 s | The two others must not both be in one other region. |
| a relay's full disk | Rows do not wait, and the folder is no witness. |
| when a plain host saves | At a clean stop, and on a sign of a loss. |
| credentials for import and export | A trainer's will do. |
| "deletes nothing" | Outvoted folders and unreadable files make room for later ones. |
| an origin node's disk | It needs five times its rows, and the planner allows six. History is 1.9 times for 30 minutes, and 2.1 for the 32 that are kept. |
| a changed limit | It is in force within a second or two. |
| killing a node early | It may lose the last copy of lost publishes. |
| a salvage's releases | It has those of every model. |
| `set-aside-N` | Only relays and hosts make such folders. |
| unsent answers | Both limits are 256 MiB. One refuses a lookup, and one closes a connection. |
| `Hosts` | It lists the region's hosts. |
| `attach` | It leaves out rows that the origin already has. |
