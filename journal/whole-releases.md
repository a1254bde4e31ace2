# What a whole release is, and what a name means

Models that tested releases, restores and rollback found three shared causes. A first release took other paths than later ones.
A bare name meant `base` in silence. And "complete" rested on a guess, one row in each table, and outlived the rows.

## States

| a release that is | complete | promote | retire |
|---|---|---|---|
| loading | yes | only for later | yes |
| being imported, or whose import was interrupted | only by force | only for later | yes |
| complete | yes, for the rows since | where ready | if live nowhere, and unread |
| being rolled back | no | no | only by force |
| left by a failed rollback | no | no | yes |

Nothing changes while group 0 may be on a backup.

## Whole

`Versions` has each group's version at the first completion. Hosts, rollbacks and `reopen` go by it. `Latest` has those of a later completion, and only a switch waits for it.
One list would not do: raising it would make a restarted host refuse a canary that it had been serving.
`Changed` dates the claim, and a report from before that revision does not count. After an override the claim is proved again, or voided.

Imports are recorded in the catalog, by path and table. The pacer's list of loads was no use for that, since it forgets a load that falls silent.
The writer's name was none either: all imports share one.

## Names

`config.withReleases` gives every table its settings. A bare name means `base` only while that is live.

The first plan was for libraries to send `items@base`. Nodes of an earlier version would call that table unknown, so users with one release would have had to upgrade in a fixed order.
Sending it only once a reader has heard of releases would make it look like an old one until then. So libraries send a flag, which earlier nodes ignore. Hosts take `items@base` too.

None of this was timed.
