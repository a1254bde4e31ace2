# A deaf listener, in place of a socket filter

**Problem.** [Other sites' clients must get no answer](no-answer-for-other-sites.md), but the filter that dropped their SYNs [now needs a capability](bugs/1262-unprivileged-nodes-answer-other-sites.md), and Freshet is shipped with none.

| option | verdict |
|---|---|
| Grant `CAP_NET_ADMIN` | Not built. The filter changes with the configuration, so the node would keep for good a right to rewrite the machine's routes and firewall. Kubernetes' restricted profile forbids it too. |
| Ship firewall rules and a NetworkPolicy | Not built. They would be a second copy of the map of sites, which hosts learn only at run time. |
| TCP's MD5 keys by prefix, which drop unsigned SYNs | It needs no capability, as a probe showed. But it cannot tell a feed by its port, and it has no way to except a smaller network. |
| **Two listeners on one port, and a program that chooses between them** | Chosen. `SO_REUSEPORT` and its program need no capability. |

The program is the old filter, with a listener's number in place of pass or drop. The second listener asks for a time to live of 255, which no packet has after a router, so the kernel drops its SYNs without a word.
Open connections no longer meet the program at all, so nothing has to be detached from each.

**The catch.** `SO_REUSEPORT` would let two nodes with one address both start, and split the callers. So the first listener is bound without it, and gets it only afterwards. A second node's first listener then fails as before.
Another program of the same user that sets `SO_REUSEPORT` itself can bind the port, but is never chosen.

**What stays.** A caller with no router between it and the node, and a time to live of 255, gets its SYN answered by the deaf listener, and nothing more. For some microseconds at the start, before the program is attached, a SYN may be dropped and have to be repeated.
A system that lacks any of this answers everyone, and status says so.
