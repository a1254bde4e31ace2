// Package rawio reads and writes sockets without telling Go's scheduler.
//
// Go's sockets never block, so the scheduler need not know. Telling it wakes the runtime's monitor thread, which then polls
// every 20 µs. A node wakes hundreds of times a second, and that polling took a tenth of a relay's CPU. See journal/waking-up.md.
package rawio
