# Some bytes cross a link outside its budget

**Open.** Each case is now stated in the manual. No code has changed, and none of the options below was built.

**Found by** a model that read the journal for limits that the manual left out.

| case | cause | what would fix it, and why not |
|---|---|---|
| A client of another site behind a proxy in the node's site | The node sees the proxy's address | Clients could state their own address. But one in a container or behind a NAT has an address that means nothing to the node, and would be refused wherever it lay in another site's `networks`. Clients of one's own would state none |
| Other sites' SYNs, and the resets of a machine whose node is down | They cross before any node sees them | Only a firewall |
| A caller from an odd source port above 61000 | The filter takes it for a feed. Its refusal is charged, so the feeds give way, but refusals alone can fill a thin link | To leave out the words saves 400 bytes, and has the client try again at once. To block its address would also block a relay behind the same NAT, and [failed for many addresses](275-replies-to-refused-callers.md) |
| A relay that thaws with its clock stopped | It believes in its lease [until a sender's clock shows the freeze](../frozen-clocks.md#what-is-left), for at most 2 s | None of its own clocks differs from an ordinary moment. To wait for an echo before each frame would cost a round trip a frame |
| A moved relay's old process | [Its first second of calls](moved-relays-floor.md) comes before anyone has counted it | It is left to the slack |
| Files with unlike budgets, no `tunnel_headers`, or a system other than Linux | The promise assumes otherwise, and says so | [A tunnel cannot be inferred](640-tunnel-headers.md) |

**Test.** `TestAClientOfAnotherSiteIsNotServedThroughAProxy` is expected to fail. The other cases have none.
