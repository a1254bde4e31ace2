# Some traffic between sites was in no budget

**How it showed.** On a full link, by the kernel's counters:

| | fullest window before | after |
|---|---|---|
| six of twelve relays can send to the origin, but do not hear it | 1.03 | 0.96 |
| a host is given the origin's addresses for `--relay` | 1.16 | 0.98 |
| `freshet export` is run in a region | 18 | 0.98 |

**Found by.** The review that made the list of known bugs.

**Cause.** Only sockets that carry feeds were charged. The kernel's answers to a SYN belong to no socket, and the bytes set aside for them
went by the number of senders, though they grow with the number of callers. And a node did not know which site a client was in.

**Fix.**

- A listener repeats its answer to a SYN once, and not five times. A node charges itself 140 bytes a second for each peer that should have dialled it and has no connection.
  While it is dead or paused its floor pays, and a file is refused if the floor cannot.
- Origin nodes and relays [place each caller](../../internal/network/sites/sites.go) by its address. One of another site gets a refusal in place of the TLS handshake, which says where to run, and is charged to the link.
- A host that has never joined exits if its first address is of another role or site. Otherwise it leaves that address alone for a minute.

**Tests.** `TestAnswersToRelaysThatCannotHearThemStayWithinTheBudget`, `TestAHostThatIsPointedAcrossALinkStaysWithinTheBudget` and `TestAnExportFromAnotherSiteStaysWithinTheBudget`.
Without root: `TestCallersWithoutAConnectionAreChargedFor`, `TestACallerIsPlacedByNetworkAndThenBySubnet` and `TestAClientOfAnotherSiteIsToldWhereToRun`.

**Cost.** A new setting, `networks`. Commands, scrapes and probes that used to work across a link are refused. A listed relay that is down costs each origin node 1.1 kbit/s.

**What it leaves.** [Callers that nothing places](caller-that-nothing-places.md) and [the tries of refused ones](callers-in-no-budget.md) were in no budget. [Plain hosts](hosts-refuse-no-other-site.md) at first placed nobody.

**Not chosen.** A site in the client's certificate: the folder is copied to wherever the command is run. Charging a client's calls to the link: that cannot count what the client sends.
Placing a caller by the nearest address: a trainer that was placed wrongly could not publish.
