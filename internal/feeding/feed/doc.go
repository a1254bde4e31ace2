// Package feed moves one partition's rows from a copy that has them to a copy
// that lacks them. Origin to relay, relay to relay and relay to host all use it.
//
// A [Partition] is a copy's rows. A [Feed] is its record of what one receiver
// lacks: at most one entry for each row, so only a row's newest value travels.
// Package backlog keeps the entries, within the node's [Memory], and package priority orders them.
//
// That record is a belief. The receiver may have lost its disk, been fed by
// someone else, or missed the end of the last connection. So each session
// between a [Sender] and a [Receiver] begins by comparing digests of the belief
// with what the receiver holds:
//
//	receiver                        sender
//	Subscribe{frontier}     ──►
//	                        ◄──     Start
//	                        ◄──     Digests of key ranges
//	Differences             ──►     ... narrower, until rows are listed
//	                        ◄──     Rows, in the order of a priority.Queue
//	                        ◄──     Progress{from, to}
//
// Before that, a receiver may have the sender vouch for rows that it has at hand (vouch.go).
// One that has just started has the rows that it surely lacks sent ahead of the digests (fill.go).
// [State] names these steps, and package scenarios shows them message by message.
//
// A first load, a catch-up and a failover differ only in how much
// the comparison finds. An audit is the same comparison over all rows and
// their values, and so is the verification of rows from a disk (verify.go). Whatever else goes wrong, the remedy is a new session.
//
// The belief stays true only while no one else changes the receiver's rows. Bases rest on it,
// so the receiver must end a session that has them when another session writes.
//
// Any call may come upon a row that memory has damaged. If Rows.Damaged is true afterwards, the
// messages that the call returned must not be sent, and every session must end.
//
// Inside a site, a relay's Feeds record no rows. A receiver that has caught up is sent the coded blocks that
// the relay receives (forward.go), and one that has left the log is sent the rows that have changed since (round.go).
// One that comes back with a position that the relay knows goes on from there, and compares only dense layers (rejoin.go).
//
// A receiver whose memory is full is sent only deletes (prune.go).
//
// An origin codes a block once for all the regions that have caught up, and their Feeds record nothing either (shared.go).
//
// No call goes through a whole backlog. That is done in steps (walk.go), since callers hold a lock that pings wait for.
//
// Nothing here locks, reads a clock or touches a socket.
package feed
