package serving

// cores keeps the server under test, the client and the rest of the cluster out
// of each other's way, as machines of their own would. They still share caches and a disk.
type cores struct{ server, client, others coreSet }

// coreSet lists cores by number. An empty set is all of them.
type coreSet []int
