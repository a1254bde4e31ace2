# 1000: A retry at capacity reports refused rows as published

**Fixed.** A wrong answer. The capacity's author had noted one case, and a model that tested the rule found the others.

**Symptom.** A full group refuses a new row, and the answer is lost, as in a change of leader. The retry then gets a version for the row, although no host ever had that value.
That happened if the row had been written or deleted since, also by the same trainer's next batch. It also happened with no other write, if the group had room again and its horizon had passed the original.

**Cause.** The retry was answered from the rows: one that was absent, and older than the original, had been refused. A later write erases that evidence.

**Fix.** The ledger [records the refused positions](../../internal/publishing/ledger/refused_rows.go) of each publish with `NoNewRows`, one bit for each row, for as long as the publish can be retried. The guess from the rows is deleted.
A member that replays over an image which ran ahead would record other positions. So an image has the records in a last section, which is written after the rows, and a replay keeps the records that it has loaded.
An image without records is unchanged, and a publish that finds room costs nothing more.

| other option | why not |
|---|---|
| Keep the positions in the writer's receipts | Those are saved before the rows, so members would differ after a replay. |
| Fail a retry whose rows have been written since | Hot rows nearly always have been, so each change of leader would fail every trainer of a full origin. |
| Have the leader name the refused rows in the entry | It has not applied the publishes that are in flight, so it would refuse rows that exist. |

**Tests.** `TestARetryIsToldOfItsRefusedRowsWhateverHasBecomeOfThem` and `TestAMemberThatReplayedOverAnImageThatRanAheadTellsRetriesTheSame` failed first.
