package catalog

import (
	"errors"
	"time"

	"github.com/zeebo/xxh3"
)

// CheckEvery is how often a node looks for a flipped bit in its catalog.
const CheckEvery = time.Second

// ErrDamaged stops a node that has found one. Nothing replaces a catalog by another of the same
// revision, so the node would miss a table for good. A new start reads a sound one from its disk.
var ErrDamaged = errors.New("the list of tables and relays has been damaged in memory: start this node again, and check its machine's memory")

// Summed is a catalog with a hash from when it was known to be sound.
type Summed struct {
	Catalog *Catalog
	Sum     uint64
}

// Summed hashes the catalog as it is now.
func (c *Catalog) Summed() *Summed { return &Summed{c, xxh3.Hash(c.Encode())} }

// Damaged reports whether the catalog has changed in memory since. A nil *Summed has not.
func (s *Summed) Damaged() bool { return s != nil && s.Catalog.Summed().Sum != s.Sum }

// Encode is Catalog.Encode, and fails with ErrDamaged rather than pass on a flipped bit.
func (s *Summed) Encode() ([]byte, error) {
	encoded := s.Catalog.Encode()
	if xxh3.Hash(encoded) != s.Sum {
		return nil, ErrDamaged
	}
	return encoded, nil
}

// Decode is the package's Decode, but returns the summed catalog itself if the bytes are its own. A large one takes
// a third of a second to decode, and each of a node's groups logs the same.
func (s *Summed) Decode(encoded []byte) (*Catalog, error) {
	if s.Sum == xxh3.Hash(encoded) && !s.Catalog.WasConverted() {
		return s.Catalog, nil
	}
	return Decode(encoded)
}

// Of returns the sum of some catalog, which costs nothing if that is the summed one.
func (s *Summed) Of(c *Catalog) *Summed {
	if s.Catalog == c {
		return s
	}
	return c.Summed()
}
