# Warning before the bound, and of a dead rank

Status said "All is well" ten minutes into an import that then stopped a region. Its first warning came at the target.

| option | outcome |
|---|---|
| Extend the trend of the frontier's age | Rejected. On a healthy full link the age rises by a second a second until cold rows are due, so every start would raise an alarm. |
| Extend the trend of the backlog | Rejected. A backlog holds each row once, so it grows fast at first, and then levels off. |
| **Compare the backlog with what the links carry in one bound** | Every waiting row is due within the bound, so this needs no trend, and fires as soon as the rows are published. |

It rests on the estimate of coded bytes, counts all of a region's links, and covers only the base model.
A mild overload that lasts builds its backlog no faster than its age, so there `target_missed` still comes first, five minutes before the bound by default.

A rank counts as dead if its mirror is silent while others report. A writer without a mirror only shows as quiet: an import that has ended looks the same, so a warning would be wrong daily.

The dashboard's first query used the metrics by model. Against a real Prometheus it gave nothing, since a cluster with one model did not have them. An alert met the same gap, so now every cluster has them. The dashboard has never been loaded into Grafana.
