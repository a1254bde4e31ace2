// Package scenarios shows the feed protocol at work, one story to a file in testdata.
//
// A file is a list of commands, each followed by "----" and what it printed (see
// github.com/cockroachdb/datadriven). The nodes are the real ones of packages exporter, importer and
// serving, with one partition and one table, on a fake clock. After a deliberate change, run
//
//	go test ./internal/feeding/scenarios -rewrite
//
// and read the difference. That cannot hide a broken promise: after every message the driver checks that
// no ready node would serve a row that was never published, goes backward, or is staler than the bound.
//
// A node's name gives its role: origin-1, relay-a, host-1. The relays are relay-a, which is preferred, and relay-b.
// The target is a minute and the bound 90 seconds. A row is written 7=pear@3: its id, its value and its version.
//
//	start NODE... [disk=LABEL]   start nodes, empty or from a saved image; the first origin node leads
//	stop NODE...                 crash nodes, which breaks their connections
//	restart NODE [disk=LABEL]    stop, start and connect
//	save NODE as=LABEL           write a checkpoint
//	connect [NODE [NODE]]        connect the running nodes that should talk: all, those of one node, or a pair
//	cut NODE [NODE]              break a node's connections, or one of them
//	lead NODE                    make an origin node the leader
//	isolate NODE                 cut an origin node from Raft: it learns nothing more, not even that it has been deposed
//	stall FROM TO, resume FROM TO  stop carrying frames one way, without breaking the connection, and go on again
//	publish                      publish the lines below as one version: "7=pear" writes a row, and "7" deletes it
//	drop                         delete the whole table
//	audit                        have the leader begin an audit
//	plant NODE                   overwrite a node's rows with the lines below, under their own versions and good checksums
//	flip NODE ID                 flip a bit of a row in a node's memory
//	tick DURATION                let time pass, and deliver nothing
//	deliver [FROM TO]            carry frames, all or one way, until nobody has more to say; no time passes
//	run DURATION                 tick and deliver, in steps of 100 ms
//	status [NODE...]             print states, rows and sessions
//	lookup NODE ID...            look rows up, as a ranker would
//
// deliver and run print each message, and under it what it changed. They leave out pings, and each Progress
// that only renews the proof of freshness. With only=NODE they print just what concerns that node, and with quiet
// just warnings and changes of readiness.
package scenarios
