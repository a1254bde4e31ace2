# 1326: The manual contradicted itself in 17 places

**Fixed.** A model that listed the manual's promises found them.

**Cause.** A rule or figure stood on several pages, and a change rewrote only one of them. So most now stand once, and the other pages link there.

We settled each by reading the code and the journal, and timed nothing anew.

| | the pages disagreed on | what is true | what changed |
|---|---|---|---|
| C20 | how soon a sick relay is noticed | There is no one timer. A symptom must last 20 s at the default target (`health.SymptomTimeout`), a theft is judged over 3 s, and origin nodes take longest. | The runbook has the range, of seconds to 2 minutes. The guarantees and the audit's list give only its end. The audit had no check of its 15 to 40 s. |
| C21 | whether rankers follow a switch in 3 or 5 s | A reader asks every 2 s while a switch is possible, and a `Ranker` refreshes every 2 s on top of that. | Readers take about 3 s, and a `Ranker` 5. |
| C22 | whether `INVALID_ARGUMENT` publishes rows | A full origin publishes the existing ids, and fails the call unless it has `takes_refusals`. | The table names that case beside the guard's. |
| C23 | whether a host can go backward after a `resume` | A resume [begins an era](../a-resume-begins-an-era.md), so only the fault model's losses of every record remain. | The audit's list dropped the resume, and promise 2 links to the fault model. |
| C24 | when an import deletes other rows | It also does so for TorchRec's raw ids. | The audit's list says so. |
| C25 | whether `lifetime_ms` is needed | It is not, since [bug 1205](1205-plain-publish-without-a-lifetime.md). | Nothing: that fix had settled it. |
| C26 | whether hosts answer from part of a first load | With `initial=False` there is no load, and hosts answer at once. | The guarantee names what is no load. |
| C27 | whether a mirror can publish noise | `edits="publish"` takes whatever a training pass runs on as the trainer's weights. | The guarantee names that option. |
| C28 | how long a restart takes on a full link | It waits for the backlog, which is minutes and at most the target. The 5 minutes are the lab's limit, and the 12 are the time to fill 125 GB. | Promise 2 has the one figure, and the others say what they measure. |
| C29 | how long a cut-off region serves | It serves for the bound, less its lag. An import may take the lag to 11 minutes. | Promise 4 gives the rule, and both figures. |
| C30 | which callers a freeze affects | It affects all that the guarantees list. | The known issue links to that list, and the README no longer says that callers must be frozen. |
| C31 | whether a small `feeds.memory` affects a promise | Hosts can refuse after both relays restart ([bug 265](265-restarts-short-of-feeds-memory.md)). | The pages on sizing and upgrades link to the known issue. |
| C32 | whether a caller's clock must be right | A clock that is ahead costs refusals, and no wrong answer. | The `.proto` file says so, and the upgrade page links to promise 4. |
| C33 | whether unread answers are refused or evicted | Both happen. `room.lend` evicts a hoarder if there is one, and otherwise refuses the client that has its share. | Each page says so, and links to the other. |
| C34 | pages that the audit's list cites | The list says that it cites the pages of `dbe9fe4c`, and the repository uses no id from P111 on. | Nothing. |
| C35 | whether `/readyz` shows refused lookups | It passes while any model is ready. | The guide limits its advice to one model. |
| C36 | where the codes of warnings are | They are in the runbook. | The `.proto` file says so. |

**Notes that stood in for fixes.**

| note | now |
|---|---|
| Warm up a compiled `Ranker`. | `ranker.compile` needs none since [bug 1901](1901-threads-compile-one-graph-many-times.md). The note stays only for `torch.compile(ranker)`, which is a known issue. |
| Upgrade a ranker before an import into a release that is not live. | It stays, as an upgrade step. An old client sends no `releases_revision`, and no new node can mend that. |
| Expect a false status during an upgrade. | The upgrade page links to the known issue. |
| Expect an import into an empty origin to fail. | **Not fixed.** The import cannot promote a release in regions that still have the old cluster's folders. The step now says why, and which step finishes it. |

**Open bugs that only the journal had.** We read each bug's account of what is left, and the testers' leads. The known issues gained the rests of bugs 1531, 1543 and 1935, bugs 2100 to 2103, and three leads that we did not repeat. Thirteen bugs had a known issue or an open rest, but no mark in the index.
The other leads in the testers' entries are untried suspicions or costs, and are not listed.

**Length.** `wc -w README.md docs/*.md` gave 41,676 at `4783cbfe`, and 46,551 before this change. We cut repetition, sample outputs, internals and past runs.

**Test.** `go test ./docs` checks the links, and that open bugs, expected failures and known issues agree. No test can find a contradiction in prose.
