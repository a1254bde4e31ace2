# A member has named states, and a type for each job

## The problem

`group.member` had 131 methods in 21 files. What it was doing had to be worked out from `raft == nil`, `reloading`, `saving`, `group.member == m` and a generation counter,
which two places raised only to cancel a start. Status could not tell a fetch from a reload. Only `reloading` kept a restart from starting Raft too early, and a fetch had no such guard.

## The states

One list of states was the first idea. It does not fit: a silent member runs Raft to replay its log, and a member can be admitted while it reloads.
So there are two, in `lifecycle.go`: a `phase` (restarting, running, fetching, reloading, quarantining, gone) and an `admission` (silent, admitted).
Raft starts only from `restarting`. The group's `checked` and `checkedByPeer` became one `checkState`.

`saving` stays a boolean of the group. It is a lock on the checkpoint file, and outlives the member that took it.

## The split

| type | job | methods |
|---|---|---|
| `member` | the log, driving Raft, applying, snapshots, leaving | 69 |
| `leadership` | what only a leader does: leases, handovers, changes of membership, moves | 26 |
| `rowCheck` | comparing rows with the other members | 11 |
| `overrideCall` | planning one override | 11 |
| `proof` | which leader it may follow | 9 |
| `election`, `confirmations` | when to campaign; ReadIndex requests | 6 each |
| `restartTerms` | naming a term that follows a restart | 3 |

Each has its own state and a pointer to the member, and none is embedded, so a call names the job that it belongs to. They are not independent: each reads the member's log.
Interfaces between them would have had one implementation each, and a dozen methods.
