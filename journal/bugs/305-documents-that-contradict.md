# The documents contradicted each other in 19 places

**Fixed in part.** Found by a model that listed the documents' promises. Most were a general statement on one page, and its exception on another. They were settled by reading, and no test covers them.

| subject | what holds | corrected |
|---|---|---|
| a guard's refusal | A `Publish` may still publish its parts for other Raft groups. | not yet |
| the same bytes again | A `ttl` is a second exception to keeping the version. | not yet |
| `/readyz` | It passes while any model is ready. | not yet |
| a large lookup | Over 580 KiB gets `RESOURCE_EXHAUSTED`, and too many ids `INVALID_ARGUMENT`. | not yet |
| an answer's checksum | Both clients take a missing one for a wrong one. | not yet |
| `c7ff1788` in the changelog | The table in docs/upgrade.md. No stored folder of that version is tested. | not yet |
| a relay that was dead for 15 s | The two others must not both be in one other region. | not yet |
| a relay's full disk | Rows do not wait, and the folder is no witness. | not yet |
| when a plain host saves | At a clean stop, and on a sign of a loss. | not yet |
| credentials for import and export | A trainer's will do. | not yet |
| "deletes nothing" | Outvoted folders and unreadable files make room for later ones. | not yet |
| an origin node's disk | It needs five times its rows, and the planner allows six. History is 1.9 times for 30 minutes, and 2.1 for the 32 that are kept. | not yet |
| a changed limit | It is in force within a second or two. | not yet |
| killing a node early | It may lose the last copy of lost publishes. | yes |
| a salvage's releases | It has all those of one model. | yes |
| `set-aside-N` | Only relays and hosts make such folders. | yes |
| unsent answers | Both limits are 256 MiB. One refuses a lookup, and one closes a connection. | yes |
| `Hosts` | It lists the region's hosts. | yes |
| `attach` | It leaves out rows that the origin already has. | yes |
