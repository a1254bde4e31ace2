# The budget holds in the default configuration

**The problem.** Two known bugs could take a link over its budget, and two more gaps were listed only as assumptions, with no run behind them.

## A caller that nothing places

An export from a region, on a machine outside its relays' subnet, [took 18 times the budget](bugs/caller-that-nothing-places.md) unless the file had `networks`.

| option | why not, or why |
|---|---|
| Require `networks` for every site that is not on loopback | Every existing file would stop its nodes from starting, even where all machines share a subnet with them, as in the guide. It prevents nothing that the next option does not. |
| **A site without `networks` has the subnets of its listed nodes, and a caller in no site is refused** | Chosen. It deletes a special case. Only the callers that were a risk are shut out, each with an error that names the field, and `networks` is taken up without a restart. |
| Place callers by their round trip | A guess, and a wrong one stops a trainer. |

This is the refusal that we once built and undid, because the audit's clients were in no node's subnet. That was the audit's file being wrong: it now lists them.

## An old process that is refused in its greeting

It pays for its handshakes from a floor [for which nobody left room](bugs/old-process-refused-in-its-greeting.md).

| option | cost |
|---|---|
| Every site keeps one floor spare | By calculation 0.5% of a wide link, 3.8% of the lab's link at 256 MB and real speed, and a quarter of the least budget, for ever. It covers one process. |
| A refused relay exits, with a status that systemd does not restart | A relay cannot tell a refusal for good from an origin that is being upgraded or is on the wrong volume, and Kubernetes restarts it anyway. |
| **Whoever refuses a caller of another site counts one more sender there, for 30 s** | Chosen. Nothing while nobody is refused. It is the rule that already counted a second process of one name, without that condition. |

Our first version also counted a listed relay that was only waiting for `freshet init`, which on the least budget would have halved every floor for half a minute.
A listed name that has no connection has room already, so it is not counted.
A caller that fails in TLS has proved nothing, and is counted all the same, since an expired certificate is the likeliest such case. So a stranger can double a site's count, and no more.

## The two assumptions

Each now has a test on the kernel's counters, in `e2e/wire_uncounted_linux_test.go`.

- **A relay with no peer in common with its siblings.** Only its own file lists it, and it reaches only a relay of Asia that they do not. The fullest window of a full link of 400 kbit/s was 97.2%, in one run.
  Nobody backs such a relay and it imports nothing, so it sends only handshakes and pings, which fit in the slack.
- **Repeated resends.** A leader with half a second of its rate in flight loses all of it and is paused. Its path alone then loses 10, 30 or 50%. Six runs gave 94.0 to 96.0%.
  The kernel resent 0.35 to 0.9 s of the rate, so more than the "once" that we had assumed. But it had given up before the successor was at full rate, and the successor then forgoes about a second.
  Our first draft began the loss a second before the pause, on a long link. It passed for nothing: TCP had already shrunk what was in flight, and the successor could not fill the link.

Neither broke the budget, so nothing was changed for them. These are runs, and no proof.

## Rates

`100mbps` went through a general parser of SI prefixes, and was 0.1 bits a second. A test even expected that, since the configuration then refused it as too small.
`import --rate` would have taken years. A rate now has its own small grammar. `MBps` is still refused, and so is `MBPS`: either reading could be meant, and one is eight times the budget.
