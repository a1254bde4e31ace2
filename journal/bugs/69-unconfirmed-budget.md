# Status showed a lowered budget as in force while its senders lacked it

**How it showed.** Europe was cut off from the training site, and fed Asia with rows that it had from America. The budget from Europe to Asia was lowered in the files
that could be reached. Status showed the new budget at once, while the link carried 3.9 times it.

**Found by.** The review that made the list of known bugs.

**Cause.** Status took the highest budget among the senders that were reporting, and the one in its own file if none was. It never showed `origin.egress`,
so a lowered one had no moment from which it bound.

**Fix.** Silence confirms nothing. `LinkStatus.unconfirmed_by` names each sender that is not reporting a budget, and `freshet status` and the page then say `unconfirmed`.
The number includes a silent relay's last report. The egress has a line of its own, under the same rule.

**Tests.** `TestStatusDoesNotShowALoweredBudgetThatTheSendersLack`, `TestASilentSenderConfirmsNoBudget`, `TestAnEgressIsUnconfirmedUntilEveryOriginNodeObeysIt`.

**Cost.** Two new fields in the API. A dead sender cannot be told from one that is cut off, so its site's budgets are unconfirmed until it returns or is removed.
Origin nodes keep last reports only in memory, and only those of relays. So a program must look at `unconfirmed_by`, and not at the number alone.
