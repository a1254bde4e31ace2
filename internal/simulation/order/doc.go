// Package order tests the order of writes to one row, on a fake clock and network.
//
// Four trainers write and delete three rows of one group, through the real judge, entries and ledgers. Trainers are killed,
// stalled and fenced, and messages are lost and doubled. Leaders change, tickets lapse, the group is at its capacity at
// times, writers compare the table, and members reload from images that ran ahead. The checker knows nothing of tickets.
// It searches for an order of each row's writes that explains every answer and every read.
//
// A seed replays exactly:
//
//	go test ./internal/simulation/order -seed 1234 -v
//	go test ./internal/simulation/order -seeds 1000000 -timeout 1h
package order
