# One copy, three roles

## The problem

`replica.Copy` was origin, relay and host at once. Every copy carried every role's fields, and 24 lines asked which role
they were in. The rule for when a restarted host may answer lay in five files, among Raft notes and routes. And a relay
was about to answer lookups too, which would have been a fourth case in each of those questions.

## What it is now

`replica.Copy` has rows, a frontier and sessions, and asks a `Policy` for each decision. `exporter` and `importer` are the
policies of an origin node and a relay. `serving` is what any node needs to answer lookups, and also has a plain host's policy.
A relay's copy embeds a serving copy, so a relay that serves needed no new code here but the counting of its own lookups.
`mux` is one connection, and `share` adds to its frames through hooks.

Counted just after the split and the named states, with the fields of embedded structs:

| fields / methods | before | after |
|---|---|---|
| `replica.Copy` | 60 / 116 | 16 / 69 |
| what an origin node adds | | 10 / 29 |
| what answering lookups adds | | 6 / 14 |
| what a plain host adds to that; a relay | | 4 / 12; 26 / 32 |
| `replica.Peer`; `mux.Conn` | 31 / 33 | 16 / 10; 18 / 22 |
| lines that ask for their own role | 24 | 0, and a test in `layering` keeps it so |
| `if` headers that change something, in `feeding` | 55 | 0 |
| lines; of them comments | 4,119; 12% | 5,683; 14% |

Sessions later took over the methods that handle their messages, 14 in all.

The code grew by over a third. Some of that is the forwarding of blocks, which arrived in between. The rest is
package comments, the interface's contracts, and statements that were unpacked.

## Shapes that lost

These were rejected on paper, and not built.

- **Three copies, one for each role, with no common type.** Sessions, histories and repair are the subtle part, and all three need them.
  The safety arguments would have had to be made three times.
- **A policy that the copy owns and nobody else sees.** The ledger would still call `Commit` on a type that a host also has.
  As it is, the role's type wraps the copy, and only an `exporter.Copy` has `Commit`.
- **`replica.Node[P Policy]`.** It saves one type assertion in each role. But `link` and `status` take a node of any role, and would have needed type parameters or another interface.
- **`restored` in the core.** Sessions tell their receivers of it, so it looked like the core's. But then the rule for becoming ready
  would again be in two packages. The core asks the policy instead, and the rule is all in `serving`.
- **A serving relay as a relay and a host in one process.** It needs no new shape, and holds every row twice.
- **Identity and roles in `mux`.** A connection needs only two facts about the far end: how large a report it may send, and whether lookups wait for it.
- **Storing Ready and Stale.** They look like states that transitions could keep. But a node that wakes from a pause would then answer until its next tick.
  Only the recovery is stored, and freshness is worked out on every call.
- **A state for auditing, and one for forwarding.** Both run beside Streaming and CaughtUp, and come and go, while a session's states only move forward.

The price is that the copy's lock and fields are exported, since its policies live in other packages. The comment on
`replica.Copy` says which methods take the lock, and the compiler does not check that.

## Scenarios

The simulation finds bugs, but nobody can learn the protocol from it. The scenarios are the other half: one story to a file,
with each message and what it changed. Three choices mattered.

- A frame's messages are handed over one at a time, so that each change is printed under the message that caused it.
- Pings, sizes, and each `Progress` that changes nothing are left out. Otherwise every change to the coder or to pacing would rewrite every file.
- `-rewrite` accepts whatever happened, so the driver itself checks the promises after every message. A row that goes backward fails the test, whatever the file says.

## A trial

A reader who had never seen the code began at `node/host`, with no documents, to find out how a restarted host becomes ready. It took two packages:
the comment at the top of `serving` gave the three rules, and `docs/guarantees.md` then agreed with them. Six things got in the way, and were mended.
Nothing in `host` pointed to `serving`. The rules were numbered there, but were "the faster way" and "no such way" where they are applied. `hurryIfBlocked` still said that a host with
a relay down must wait for its frontier, which rule 2 had made untrue. `hold` and `held` meant joining and the node. Two comments, on whom to follow and on a fill's room, could be read in two ways.

## What went wrong

The first worked example for why a backlog entry records its floor as the held version (`feed.believe`) was impossible: it had a relay
with frontier 100 that lacked a change at 80. The old comment had been right, and too short to tell a wrong reading from a right one.
