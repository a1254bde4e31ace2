# Second tries against `fixed`, towers, the loader, exports and retirements

A model read the fixes of 1560 to 1565 and of 1580 to 1586, and tried them on real processes, on a busy machine. It ran each find with `4783cbfe` too.

## What broke

| bug | cause |
|---|---|
| [1620](bugs/1620-ranker-never-leaves-a-retired-import.md): a ranker never left a retired import | the fix of 1586 |
| [1621](bugs/1621-load-in-eval-spoils-a-fixed-weight.md): a load in eval mode spoiled a fixed weight | older |
| [1622](bugs/1622-more-updates-of-a-cast-buffer-undone.md): more updates of a cast buffer were undone | the sharing of `fixed`, and the fix of 1582 |
| [1623](bugs/1623-second-host-hides-newer-towers.md): a second host hid newer towers | the fix of 1581 |

## What held

- The scripts of 1302, 1560, 1562, 1564, 1565, 1581 and 1586.
- A LoRA adapter that is still zeros at the first load, and is trained later.
- `export --at` with a base that plain publishes had filled, with a canary whose base was retired since, with a live release that was imported again, and after a switch back. It refused only the moment whose release was gone.
- 27,000 short threads that each called `libfreshet`, under a timer's signal every 200 µs. Half of them called again from a key's destructor. None crashed, and no stack leaked.

## The altered tests

| test | verdict |
|---|---|
| `TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime` | Stricter. It keeps every assertion, and gains one that only the new refusal meets. It takes up to 6 s longer. No assertion shows that the new check lets a moment pass after a retirement. |
| `TestASwitchThatWasLeftForLaterWaitsForLookupsThatNameNoRelease` | As strict, since the new text contains the old. It pins only the wording, since no host is lost in it. |

## Leads, from reading only

- The origin subtracts stopped hosts from a former census by count, and not by name. If a relay has lost its folder, a new host that stops cleanly may cancel one that is cut off.
- `export --at` refuses only after it has written all its files.
- If a bound is lowered and the weights do not change, a cut-off host's longer validity now wins whenever it is the second that is asked. Before, it won only as the first.
- A change of a listed weight is forgotten when a later adapter first makes `eval()` rewrite that weight.
