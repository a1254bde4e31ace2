# A promotion, a rollback or a slip in the file ended the demo

**Fixed.**

**Found by** a model that tried the demo in a browser.

**How it showed.** The demo exited, and deleted its folder.

**Cause.** Any child's exit was fatal, and the trainer exited when its publisher was stopped.

**Fix.** The trainer takes a new publisher. A node that stops has its switch turned off, and its last words shown. With `--duration` such an exit still fails the demo, at its end. A region that refuses some rows shows as refused, and the switch for `auto` edits only the demo's table.

**Tests.** `TestTheDemoOutlivesAnOperatorsCommandsAndSlips`, `TestTheSwitchForAutoLeavesTheUsersTablesAlone`.

The first test leaves out the rollback, which is refused until the clock has passed a whole minute since the start.
