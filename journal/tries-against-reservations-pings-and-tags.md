# Tries against the line for memory, slower pings and the tags of a silence

A model that wrote none of them tested the fixes of bugs 1223, 1401, 1540, 1541 and 1543, on a busy machine.

## Found

- [1600](bugs/1600-a-slow-model-holds-up-a-fast-ones-layer.md), which the fix of 1541 caused. It is fixed.
- [1601](bugs/1601-the-audit-took-a-put-back-for-a-loss.md), a false alarm of the audit. It is fixed.
- [1602](bugs/1602-a-slow-transfer-takes-a-fast-models-room.md), which is open.

## What held

- **An upgrade of a running `4783cbfe` cluster,** with two regions, rows, deletes, a tower and a promoted release. One relay had been dead for 25 s of training. It was done twice by the manual's steps, and once by stopping every node, with no resume.
  Every row kept its bytes, no host went backward, the late relay was fed and was not called ahead, and `verify` mended nothing.
- **A merge across that upgrade.** The origin went back to the backup of step 2, was overridden, and took two writes. `--doubtful merge` needed no `--unproven`, kept both, and restored every other row and a delete.
- **Pings.** A mesh of 2 Mbps links had a target of 2 s and a bound of 4. It met cuts each way, a cut both ways, one relay's cut, six cuts of 0.6 s and 5% loss.
  The median age was 0.18 s, against 0.17 s for `4783cbfe`. It refused 1,095 lookups against 1,093, all during the long cuts, and none of 3 million rows was wrong.
- The cases of 1401, 1540, 1541 and 1543 still pass after the fix of 1600.

## Altered tests

- **`isForgotten`** is looser, but only by a limit that the manual of `4783cbfe` already had. After eight loads a rollback may ask for `--force`. It must still change no row before that, and every row is compared afterwards.
  It counts a release's loads and rollbacks, and not one table's openings, so it can allow the question somewhat early.
- **`TestNoBackupIsWitnessedThatLacksWhatARegionHasHad`** is stricter: it watches for 20 s in place of 8, with the same assertion. None of its 24 seeds is witnessed today, so it guards only against a rule that spares a relay.

## Leads

- By the code, an honest relay is called ahead if `4783cbfe` had pushed its tag out, which takes a million versions, and the upgrade had no `resume`. A resume puts its seal below the new era. This was not run.
- A model with a share of 80% of 10 Mbps was refused with a layer of 4 MB every 8 s, beside another model's large layers and with no memory limit. That was one run. Shares may hold only within each connection.
- With a bound of 4 s, a cut between the origin and one region of a mesh made the other region refuse for 5 s too, as it did in `4783cbfe`.
- Not run: pings on links with a long round trip, or with a thin way back, and a crash during the more frequent checkpoints of 1540.
