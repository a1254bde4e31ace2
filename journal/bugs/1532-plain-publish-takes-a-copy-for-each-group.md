# A plain `Publish` could take a copy for each group

- **Found by** a model that tested [tickets](../tickets.md). `4783cbfe` has it too, but only for callers that give `lifetime_ms`.
- **How it showed.** The manual says that the second copy of an overtaken request lands. Beside one trainer of the same rows, over 12 groups, half of the calls took three copies or more, and one took ten.
- **Cause.** The call is sent again whole. A part that had been published with no ticket was judged as a new request, so it could be overtaken in its turn, and fail the call again.
- **Fix.** The judge remembers each writer's last request outside a pipeline, and lets its repeat pass once it has been published. No call of 158 then took more than two copies.
- **Cost.** One small record for each such request.
- **Test.** `TestARepeatOfAFirstCopyIsNotRefusedIfThatWasPublished`, in which the repeat was refused before the fix.
