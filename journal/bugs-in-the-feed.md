# Bugs in the feed protocol, and what found them

`internal/simulation` passed its first 300 seeds, which we did not believe. So we planted twelve bugs, one at a time, and
ran 100 seeds on each. Nine were caught, but a host that skipped its test for restarts was caught by only 4 seeds:
links inside a site were infinitely fast, so there was hardly a moment in which to be behind. They are now slow in half of the seeds.

## A part-mended relay spread its damage

*Found by* the scenario that plants wrong rows behind good checksums.
A relay audited its hosts as soon as its first row was mended, and so "mended" their good rows with its remaining bad ones.
It now waits until its own audit is over. The same reasoning showed that an audit cannot check a waiting row whose base was not kept,
so it now lasts until those have been sent.

## One receiver's floor was believed of the next

*Found by* reading the code again. 1,000 seeds did not find it.
A comparison dates an unlisted row at the receiver's frontier. That is a fact about that receiver, but the feed outlives the session. If the relay
then lost its disk, the row was in neither side's digest, kept its floor, and the new frontier passed a change that the relay lacked.
The floor is now recorded as the version held, so a receiver that is further behind differs, and is corrected.

Such a hole is filled within moments, and the simulation only sampled rows. It now checks every row whenever a frontier moves after standing still.

## An old tombstone hid a later row

*Found by* that sharper check, in 5 of 1,000 seeds.
A row is deleted, created again and deleted again. A relay with an old disk has the first tombstone, and catches up by absence, which rightly leaves it alone.
A host has the row's second life. The relay took the host's row for newer than its own, did nothing, and moved the host's frontier. The deleted row would have been served for ever.
A tombstone at or below the horizon now counts as absence.

Both of the last two are cases of one mistake: a fact that was true *as of* some version was used as if it were true up to now.

## One node, cut from one direction, took every region out

*Found by* an audit on separate machines, which cut single nodes from other sites. Our own tests had cut whole links, or a node from everything.
No promise broke: hosts refused, as they should. But they need not have.

- An origin leader that was cut from the regions, and not from its peers, went on leading. Members now tell each other how many regions they
  reach, and a leader that has been outreached for two seconds hands over.
- In a mesh, a preferred relay that was cut from the origin went round by another region, which was being fed by its own sibling. That made the sibling
  stand down, the loop came apart, the sibling took over, and so on every 1.4 s: just under the 1.5 s that the other region waits before it turns to the origin.
  A relay that does not hear the origin now leaves the importing to a sibling that does.

## A relay that was added took budget that the others had not given up

*Found by* adding one, with the restarts in the wrong order. It is the only breach of promise 3 that we have seen, and has [its own entry](counting-the-senders.md).

## Spilled rows were late by as long as they took to send

*Found by* reading. The queue starts on its oldest rows as late as is safe, and worked that out from the rows that it held. Spilled rows are not among them.
So it filled the link with hot rows until the deadline, and only then met the rest. With a target of 60 s and a burst that needs 40 s of the link, the frontier grew
59 s old with memory to spare, and 61, 84 and 97 s old with 5, 55 and 91% as many rows spilled as the burst had. The last is past the usual bound. The feed now tells the queue how many bytes are
spilled, and since when (752ad1c). All four cases take 58 or 59 s (`TestSpilledRowsMeetTheTarget`).
