// Package entry is the format of the entries in a group's log. An entry is one byte, its kind, and then a body.
//
// This package owns every kind's number, and the bodies on the path of a row: publishes, openings, claims, merged entries and notes.
// The bodies of the other kinds are encoded beside the code of package ledger that applies them.
//
// Stored logs are replayed by later versions. So a number is never used again, and a body never changes its meaning.
package entry

import "errors"

// ErrMalformed is for an entry that no version of this package has written.
var ErrMalformed = errors.New("malformed entry")

// The path of a row. Integers are little-endian.
const (
	// KindPublish is followed by | Head | writer | 8 bytes for each key, writes first | 4 for each importance | values |.
	KindPublish = 1
	// KindOpen is followed by | Head | writer |.
	KindOpen = 2
	// KindNotes is followed by | 4 bytes: copy | 4: length | note |, and the same again for other copies.
	KindNotes = 3
	// KindFlaggedPublish is followed by the body of a publish, and then one byte of Flags.
	KindFlaggedPublish = 25
	// KindMerged is followed by publishes, openings, claims and lapses, each as | 4 bytes: length | entry |. They are applied in turn,
	// exactly as if each had a place of its own in the log, and share only the costs of Raft and of the disk.
	KindMerged = 27
	// KindClaim is followed by | Head | writer | 8 bytes for each key |, of a publish that was refused. Its version is that publish's ticket.
	KindClaim = 28
	// KindTicketedPublish is followed by the body of a publish, 8 bytes: its ticket, and one byte of Flags.
	KindTicketedPublish = 29
	// KindLapse is followed by 8 bytes: the floor below which tickets have lapsed. It takes no version.
	KindLapse = 30
	// KindRetryQuery is followed by the head and the writer of a publish, without its rows. It changes nothing.
	KindRetryQuery = 90
)

// Comparing the members' rows.
const (
	// KindBeginDigest is followed by | 8 bytes: round | 1: bits in a range of keys | 1: whether expiry clocks count |.
	KindBeginDigest = 4
	// KindStepDigest has no body.
	KindStepDigest = 5
)

// Tables.
const (
	// KindDrop is followed by a Head. Only older logs have it.
	KindDrop = 6
	// KindCatalog is followed by an encoded catalog, which replaces the group's if it descends from that. It takes no version.
	KindCatalog = 10
	// KindGrids is followed by the records of the tables' grids, as JSON. It takes no version.
	KindGrids = 26
	// KindDropTables is followed by 8 bytes each: the wall clock in seconds, and the tables.
	KindDropTables = 72
	// KindExpiryClock is followed by a change of a table's expiry clock, as JSON. It takes no version.
	KindExpiryClock = 91
	// KindExpire is followed by a publish of deletes. It deletes only the rows whose versions the table's clock allows.
	KindExpire = 92
)

// Proving that a log has lost nothing.
const (
	// KindTerm is followed by 8 bytes: the id of a leader's term. It takes no version. Older logs lack it for their first terms.
	KindTerm = 15
	// KindWitness is followed by a lineage.Witness, as JSON. It takes no version.
	KindWitness = 16
	// KindKey is followed by a lineage.Key. It takes no version.
	KindKey = 121
	// KindOldKey is KindKey in the logs of software that made short seals with that key.
	KindOldKey = 41
	// KindResume is followed by 8 bytes each: the wall clock in seconds, and a term's id. It takes the first version of a new era.
	KindResume = 120
	// KindRegister is followed by a list of lineage.Transition, as JSON. It takes a version if it recalls a relay.
	KindRegister = 60
)

// Overrides and rescues.
const (
	// KindOverride is followed by 8 bytes each: the wall clock in nanoseconds, a term's id, an era, and flags.
	// In older logs it has only the first, or the first three. A fifth is the id of a term that has had two futures.
	KindOverride = 20
	// KindRetiredSources and KindRetiredForgotten are only in stored logs. They held hints for merging, changed no row and took no version.
	KindRetiredSources, KindRetiredForgotten = 42, 43
	// KindSalvage is followed by 8 bytes each: the wall clock in seconds, and the salvage's id. After a table's last rows, it also has
	// that table, a frontier, and the salvage's position: its highest version, and each term's id and the version before it.
	KindSalvage = 70
	// KindReopen is followed by 8 bytes: the version of the override that it ends. It takes no version.
	KindReopen = 71
	// KindForeignSalvage is the longer form of KindSalvage for another cluster's salvage, whose frontier proves no release of this one whole.
	KindForeignSalvage = 73
	// KindComparison is followed by 8 bytes each: the wall clock in seconds, and the tables whose rows a writer has compared with its own.
	KindComparison = 110
)

// Rollbacks and imports.
const (
	// KindRollback is followed by a change of the record of rollbacks, as JSON. It takes no version.
	KindRollback = 80
	// KindStop is followed by a ledger.Stop, as JSON. It takes no version.
	KindStop = 81
	// KindRestore is followed by a merged entry. Its first part says how a Stop advances, and the others are publishes with no writer.
	KindRestore = 82
	// KindImport is followed by the beginning or the end of an import, as JSON. It takes no version. Only older logs have it.
	KindImport = 83
	// KindTrainers is followed by a list of ledger.TrainerStep, as JSON. It takes no version.
	KindTrainers = 100
)
