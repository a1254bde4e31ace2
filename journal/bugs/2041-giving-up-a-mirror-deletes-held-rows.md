# Giving up a mirror deleted held rows that status had stopped showing

- **Found by** a model that tested the operator's tools.
- **How it showed.** 2,700 of 3,000 rows were held by `max_expiry_share`, and then one of two mirrors was killed. Status now spoke only of the mirror, and advised `freshet expire --accept-data-loss`. That deleted the 2,700 rows.
- **Cause.** One warning replaced the other, and one flag confirmed two different losses.
- **Fix.** Status gives both warnings. A run that gives up mirrors deletes no held row, and says that a second run would.
- **Tests.** `TestHeldRowsAreShownBesideAMissingMirror` and `TestGivingUpAMirrorDeletesNoHeldRows`. Each failed with its fix taken out.
