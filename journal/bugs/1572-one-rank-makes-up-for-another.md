# One rank made up for another that had left its rows out

- **Who found it.** A model that tested the catalog.
- **How it showed.** Two ranks were killed in their first publish over a seeded table. One came back with `initial=False`, and the other, which ended last, with `initial=True`. `release complete` passed, with 500 of 1,000 rows still the seed's. In the other order it refused.
- **Cause.** The last rank's end speaks for all, but the fix of [1222](1222-three-ways-to-a-false-record.md) asked only whether that rank had left rows out.
- **Fix.** Group 0 keeps a second bit for each part. While any is set, the trainers' end makes up for no other load. Trainers that name no part are judged as before.
- **Test.** A new step of `TestATrainerThatLeavesRowsOutMakesUpForNoKilledOne` found the table whole without the fix.
