# A new user's first hour with rollbacks, models, checkpoints and the chart

Each of these features had its own tests. The question was whether its page is enough to use it, and whether they work together.
So one cluster went through all the pages in turn: three origin nodes and two relays on loopback, under TLS, with a PyTorch model of two embeddings
of 2,000 rows and a tower. Two processes mirrored it. The check was always a ranker's 2,000 scores, bit for bit.

## What held

| page | tried |
|---|---|
| rollback | Weights times 100, then `--dry-run`, `--to 15:50` and `--resume-writers`. The scores were those from before. Both mirrors, and a restarted one, raised `RolledBackError`. `export --at` had the embeddings of the trainers' own checkpoints. |
| guards | Limits added while it ran. The mirror raised `GuardError`, and a host kept a good row. |
| expiry | `ttl: 20s`, with 500 of 2,000 ids trained. 1,500 were held, and `freshet expire` left 500. |
| models, releases | A model added while it ran, a mirror with `trainer@ads` into a second release, three arms from one module, promote, back, and retire. Each arm had its own release's scores throughout. |
| status | A rank killed with SIGKILL was among the warnings at the top of the page in Chromium, and first among the writers. |
| snapshots | `.distcp` folders from two ranks: `get_state_dict` in a `Stateful`, raw names under DDP and `torch.compile`, either around the tower alone, `fully_shard`, and TorchRec by row and by column with its fused optimizer. The first and the last also from SeaweedFS. |
| snapshots | An export of 600,000 rows to S3, killed after 42 of 72 files. It went on, and a dry run found every row unchanged. So did others that went on with a wider or a narrower `--release`. An unfinished one was refused. |
| Kubernetes | Secrets and `helm template` for three sites. Nothing was installed. |

## What was wrong

The first two lie between features, which is why no feature's own tests had met them.

| found | now |
|---|---|
| **An `export --at` had no layout for its tower.** The code asked whether its source was a `*client.Origin`, and a `Past` only embeds one. Its import passed at first, while the origin still had the tag, and was refused six minutes later. | It notes the layout. It reads the tags as of the restore point: the origin's own row keeps only the latest. By hand, an export of a minute 14 minutes old gave the old scores. |
| **A rollback to before a release was complete was accepted.** The dry run would have deleted every row of a live release, and rankers read a missing row as zeros. That is the natural command just after a bad promotion. | Refused, with `freshet release promote` as the remedy. The catalog already had the versions of the completion. |
| **`scale_changed` outlived its rollback.** It said "hosts serve them ... roll back" beside "its rollback is done". A second accident in those 15 minutes would have had the first one's time and factor, and no line in the log. | A rollback to before the first jump ends it. See below. |
| Retired releases' tables stayed in the table of activity: 18 of 36 lines. | Left out. |
| An optimizer saved under the key `opt` counted as a second `tower`. Beside that, or a moving average, the error said that `model.users.weight` belonged to no table. | `opt` is an optimizer. Two modules of one name get an error that names both. |
| The chart rendered into a namespace that the nodes' addresses did not name. No pod would have found another. | Refused. |
| The pages: `resources` and `storage` are for each role, a silent mirror is a warning, a tower counts as several rows, and a new model takes a moment to be known. | Said. |

### Ending the warning of scale

| option | verdict |
|---|---|
| Only reword it | The alert would still fire, and still hide a second accident. |
| End it when the writers are stopped, or resumed | Wrong if the time was too late, or the rollback failed or was given up. A resumed `Stop` does not say which. |
| Record the outcome in the `Stop` | Changes stored state and its digest, for a warning that lives in memory. |
| **Each ledger remembers, in memory, the last `Stop` that it finished** | Chosen. A node that skips that entry by a snapshot, or has lost the group, warns for the full 15 minutes. |

## Left

- A resumed rank was still "silent", with the advice to restart it, while its new process was attaching. That had passed 40 s later. The cause was not looked into, nor how long it lasts with a large model.
- `publish_refused` stays critical for 15 minutes after a healthy trainer has taken over, as its page says.
- An S3 prefix that holds only other prefixes is said not to exist. An error 500 from a full store advises checking the credentials.
- The import of an export advises `freshet release complete` for a release that is complete.
- A rollback to before the cluster began says that "the history has a gap".
- A model's first release is complete from the start, so a rollback to before its first import is not refused. The dry run shows the deletes.
- A step count or a random state that was saved as a tensor needs `--ignore`, and the error names one at a time.
- An export writes empty files for a model's retired first release.
- Not tried: a second region, a full link, or any of this amid faults of nodes.
