package traffic

import (
	"context"

	"github.com/larkfeed/freshet/client"
)

// Write is a row's new value. A nil value deletes the row.
type Write struct {
	ID    uint64
	Value []byte
}

// Publisher takes rows that are in their table's format already. Calls overlap, but never for one row that is judged.
type Publisher interface {
	// Publish returns a version for each write, or zero for one that was not
	// acknowledged. With an error it may return no versions at all.
	Publish(ctx context.Context, table string, writes []Write) ([]uint64, error)
}

// Answer is what came back for one row.
type Answer struct {
	ID      uint64
	Version uint64
	// Value is nil for "not found".
	Value []byte
	// Host is the name, as given to AddHost, of the host that answered a Reader.
	Host string
	// Failed is set if the row was refused or not answered.
	Failed bool
}

// Reader looks rows up. It is called concurrently.
type Reader interface {
	// Lookup returns an answer for each id, in order. With an error it may return
	// none, and then all the rows have failed.
	Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error)
}

// Origin is where rows are published.
type Origin interface {
	Reader
	// Versions passes on each row of a table, with the version under which it was published.
	// After a `freshet resume`, Lookup shows a higher one. It fails only when the context ends.
	Versions(ctx context.Context, table string, found func(id, version uint64)) error
}

// Host is one host, with no other to fall back on.
type Host interface {
	Reader
	// Ready returns an error unless the host says that it serves all its rows.
	Ready(ctx context.Context) error
	// Holds reports whether a row belongs on the host.
	Holds(table string, id uint64) bool
	// Scan passes on all the rows of a table that the host has, in batches.
	// It may leave out those that are not in the given part.
	Scan(ctx context.Context, table string, part client.Part, batch func([]Answer)) error
}
