# A member that was admitted while it reloaded skipped committed entries

## How it showed

All origin nodes lost power. One of the two that waited for the third found a damaged row, and began to load its checkpoint again. The third started during that load.
The member then applied new entries straight on top of its checkpoint, without those in between, and could lead with that state.

## The cause

A reload stops Raft, but nothing kept it stopped. Admission restarted it from the last entry that the damaged machine had been handed, and later entries queued up behind the load.

## The fix

While a member reloads, a restart still makes its term and vote durable, but does not start Raft. The end of the reload does that, from the checkpoint.

## Tests

`TestAMemberThatIsAdmittedWhileItReloadsSkipsNoEntry`. `TestFaultsWhileMembersReload` adds slow reloads to the faults of `TestFaults`, whose own seeds are as they were.
Without the fix it fails on 4 of its first 48 seeds, two of which CI runs. With it, 200 passed.

## What it cost

Nothing.

**Found by** the review that made the list of known bugs.
