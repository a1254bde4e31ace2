# A salvage of a term's other future can prove a receipt

**Open.** The author of [receipts](../receipts.md) had noticed it. It needs running origin machines to be rolled back with their memory, which the fault model leaves outside the promises.

- **How it shows.** A load ends. The machines are rolled back into it, and go on in the same term. A region that has followed only this second future is salvaged, and no other.
  Its rows have passed the receipt's version under the receipt's term, so `freshet reopen` keeps the receipt, though the load's last rows are lost. Only a test of the ledger shows it: `TestASalvageOfATermsOtherFutureProvesNoLostReceipt`.
- **Why it is not fixed.** The override renames the term, so the log proves nothing of it. If no salvage could either, every such rescue would have hosts refuse each table that was first loaded in that term, which may be weeks long.
- **What would fix it.** A point and a salvage would each carry the tag of a version, as seals do, and not only a term.
