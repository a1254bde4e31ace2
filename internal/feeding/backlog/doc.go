// Package backlog remembers which rows of a partition each receiver lacks, and what it holds of them.
//
// A [Backlog] alone decides how far its receiver's frontier may go, so no fault in the
// order of sending can break a promise. That order is package priority's job.
//
// A partition's backlogs together have 4 bytes for each row, which are zero unless the row is pending. They
// lead to a short chain of records. Receivers that fell behind on the same change share a record and its base:
//
//	slot 7 ──► {held: 80, floor: 95; south} ──► {held: 40, floor: 79; east, west}
//	              └─► the value at version 80      └─► the value at version 40
//
// A later change to a pending row changes none of this. When memory is short a base is
// replaced by its hash, and its row then crosses whole. When it has no room for a record either, the row is only a bit (overflow.go).
//
// Everything that leads to a row's floor has a parity bit. After a flipped bit the [Store] is damaged, and allows no frontier.
//
// Nothing here locks, reads a clock or touches a socket.
package backlog
