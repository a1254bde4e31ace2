# Tries against the memory stop, and against the last fixes of answers

A model that had written none of this tried it on the real programs, with images, the relays' log and the one-pass apply in place. Memory limits were made up, and no kernel enforced them.

## What broke

- [880](bugs/880-replay-past-the-memory-limit.md): a relay replayed its log past its limit. Fixed.
- [881](bugs/881-full-copy-hears-of-no-drop.md): a full host kept a retired release. Fixed.
- [882](bugs/882-cached-mask-is-refused.md): a `Ranker` refuses a cached mask after a refresh. Fixed in part.

## What held

| try | result |
|---|---|
| Three runs of about 100 s filled two tables and deleted nine rows in ten, in turns, with an audit every 4 s. Limits flapped, and nodes were killed, stopped, paused and emptied. | Of 5.9 million rows in answers, none had a wrong value, was wrongly absent, went backward or passed the bound. No audit mended a row. Hosts' memory fell after the deletes. |
| A host and a relay were filled, and both relays refilled, with 200 MB of rows under a limit of 150 MB. | They peaked at 125 MB, and caught up once the limit was lifted. |
| Both relays were full. | The host served on, and status named both. |
| Twelve releases were loaded by imports and by `bulk=True`, while one origin node or all three were killed. | The host refused each until it was whole. |
| The origin went back to a backup from before two loads, in two models, and was rescued by a salvage. | Both loads were served, and `reopen` needed no `--force`. |
| An export of two models, with two regions on different releases, was restored, killed at four moments, and run again. | No region served another release meanwhile. The region that stayed on `base` still refused as the import returned. In the one run that looked again, it answered 4 s later. |
| Trainers restarted with a fixed seed, new weights, another run's checkpoint or another `mode`. Noise was put on an untrained row. | All were refused. |
| They restarted from steps 1, 10 and 100 of 600. | Of the nine results that were kept, eight were accepted. Step 1 under AdamW was refused, which is the stated cost. |
| Towers had an LSTM, a transformer, batch norm, weight norm, spectral norm, or caches in `self`. | None was refused or wrong after a refresh. |

Not tried: bugs 130, 741, 750 and 775, rollbacks, and false warnings of lost large packets, since the kernel lacked the queueing disciplines for that.

## The arguments

- **A result that is passed back as an argument** stands. Both programs make the same calls with the same bytes, and the recurrent one must be served.
- **A salvage whose history is too short** stands for what is stored. But an export's 64 terms are a choice: the origin had up to 4,096 when it was made.
- **A cache of Python numbers or a NumPy copy** is no proof that nothing can be done. PyTorch sees the same in both worlds, but the `Ranker`'s own search could see that a list or an array within the model's reach has changed,
  and refuse both, as it does for a tensor. That would refuse each model that logs a number. So it is a choice, and the manual now says so. For arrays alone it may be worth building.

## Two changed tests

- `TestARestoreThatIsKilledBeforeItsSwitchServesNoOtherRelease` now stops the host too. That is right, since an answer from the empty cluster was true and within the bound. Its assertions are unchanged. Hosts that ran on refused too in the restores above.
- `test_a_ranker_moves_its_embeddings_and_its_tower_together` no longer gives `bulk=True` to the publish that must be refused. That is right, since such a publish is now paced, and it still expects the same refusal of one that is not.
