# The lab's network

The budget is a promise about bytes on a wire, so the lab needs links that count every byte, can be cut and
delayed, and cannot do Freshet's work for it. The kernel that we had lacks netem.
Figures are from one 32-core machine that was busy with other work.

## Which counter

One TCP connection sent 20,000,000 bytes over a veth pair with an MTU of 1500.

| counter | bytes | over the payload |
|---|---|---|
| the device's `tx_bytes` | 20,023,330 | 0.1% |
| the qdisc's | 20,914,330 | 4.6% |

The device sees offloaded segments of up to 64 KB, with one header each. It would let a sender run 4.5% over
unseen, so the lab reads the qdisc. One reading of two sites takes 85 µs.

The qdisc's `bytes` alone flatters too: it counts what the shaper let out, and with the shaper at the budget
no sender could fail. So Freshet is charged sent + queued + dropped. The kernel counts drops in packets, and an
offloaded packet as one. A peak bucket of one frame makes tbf split them first, so a drop is at most 1514 bytes.

## Delay and loss

| path | echo over one connection | needs |
|---|---|---|
| veth, unshaped | 446 MB/s | |
| veth, shaped and split into frames | 140 MB/s | |
| a tun device and a delay line in Go | 98 MB/s | `/dev/net/tun` |
| VDE's `wirefilter` | not built | two more packages, and two processes for each link |

(`go test ./lab/network -bench Link`.) Making every link a tun would be the least code, but loading a model would
be four times slower, and every link would depend on the lab's scheduler. So packets stay in the kernel, and
a routing rule at the *far* end diverts them to a line, or to a black hole for a cut. Being at the far end, lost
bytes have been counted. With 40 ms each way, 50 round trips took 80.6 to 81.8 ms. A shaper set to 16 Mbit/s passed 16.04.

## A namespace for each machine

One for each site was the plan. But a process does not bind the source address of its connections, so within one
namespace no rule can tell whose packets to drop, and a single node cannot be isolated. Each node got its own,
and each site's clients one with no route out. A side effect is realistic: the shaper sits on a router, so
its queue does not push back on the sender's socket.

The namespaces have no names, and the tmpfs of a full disk is attached nowhere. Both live only in file
descriptors, so `kill -9` leaves nothing to clean up.

## Wall clocks

| option | verdict |
|---|---|
| set the machine's clock | moves every node and the lab at once, and harms the machine |
| time namespaces | they shift only the monotonic clocks |
| libfaketime | Go does not read the time through libc |
| an offset inside Freshet, behind a build tag | moves only the readings that we remembered, which are not the ones with bugs |
| build against a `time.Now` with an offset (`go build -overlay`) | chosen: it moves every reading, in libraries too, and Freshet has no hook |

It depends on one line of the standard library, and the build fails with a clear message if that line changes.

## A cable that was not ready

A test of cuts failed once in CI: a handshake had gone nowhere. Of 2,400 networks that were used as soon as they were built, 31 lost their first packet.
The kernel turns a device's queue on in the background, some time after its carrier comes. The lab now waits for that, and none of 2,400 lost one. The test is as it was.
