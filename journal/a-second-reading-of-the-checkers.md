# A second reading of the checkers

A model that wrote none of these changes read [the audit's three replacements](the-audits-false-alarms.md), and all that `lab/record`, `lab/traffic` and `lab/slice` had gained between `4cdef8e7` and `74a9892c`. The question was whether each is as strict as before.
The verdicts are by reading, and by the packages' own tests. No scenario was played, no bug was planted, and nothing was changed.

## The audit

| check | verdict |
|---|---|
| `partial` and `failover` | **Stricter.** Every excuse needs what it needed before, and now the host's own word too. A refusal that the overhearing misses can only accuse. |
| The eras of a resume | **The same unless the resume was interrupted, and then looser, as it must be.** A further era excuses only a higher number on a value that is otherwise right, and only in that group. |
| `readyz` | **The same with one model, and stricter just after a start.** In `lifecycle` it is looser, where the old check contradicted the manual. |
| The last reads of the origin | They judge values as before. A partition gets three tries, as on quiet cores, though they may now come after the last 3 s. |

Two of them excuse more than they need to:

- Once any origin node has restarted during a resume, or two have led the group, every resume that was logged is allowed, however many. A leader that then resumed in a loop would pass. The audit does not count restarts and elections during the command, so a limit would be a guess.
- Another model counts as ready unless it is seen to refuse a partition. So a timeout in asking it excuses that probe. It did so for `two-models` before.

## The lab

| change | verdict |
|---|---|
| `lab/record` | It has not changed. Its `unchanged` check was right about [bug 1140](bugs/1140-slow-request-renews-unchanged-rows.md). |
| The origin is read back by partition, and slices begin at different places. | As strict. Every row is in exactly one list, and reading stops early only after a violation. |
| Hosts are audited in turn. | As strict. A host still fails only by an audit that began after the time was up. |
| A slice saves its figures before its last checks. | As strict. That file carries a violation until the checks have ended, and the merge still refuses a run that was cut short. |
| A crowd publishes larger calls, and keeps more open. | As strict. A judged row is still in one publish at a time, and a write's latency still counts from when it was due. |
| The slices' turns are staggered, and trainers connect during the load. | No check changes. The same rows are offered more evenly, so latencies from before and after are not of quite the same load. |
