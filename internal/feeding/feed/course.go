package feed

// Beginning is how a session came to know what its receiver lacks.
type Beginning uint8

// The beginnings, from the dearest to the cheapest.
const (
	// Compared is a session that has both ends read every row (compare.go).
	Compared Beginning = iota
	// Filled is one that streams the rows of a receiver that has just started, or has long been away (fill.go, round.go).
	Filled
	// Rejoined is one that goes on from the receiver's position in the log (rejoin.go).
	Rejoined

	// Beginnings is how many there are.
	Beginnings
)

func (b Beginning) String() string {
	return [Beginnings]string{Compared: "compared", Filled: "filled", Rejoined: "rejoined"}[b]
}

// Beginning returns the session's.
func (s *Sender) Beginning() Beginning {
	switch {
	case s.rejoined:
		return Rejoined
	case s.positioned || s.opening.fill != nil:
		return Filled
	}
	return Compared
}

// Setback is why a session stopped forwarding, in words for a log.
type Setback string

const (
	blockFailed    Setback = "the receiver could not decode a block"
	logFull        Setback = "the log was full"
	rowsInNoBlock  Setback = "rows came that were in no block"
	keysDamaged    Setback = "a bit had flipped in the log"
	outrunByLog    Setback = "blocks came faster than it took them"
	rowsAreShorter Setback = "it lagged, and its rows were shorter than their blocks"
	tailTooLong    Setback = "its tail outgrew its catch-up"
)

// Setbacks returns how often the session has stopped forwarding, and why it last did.
func (s *Sender) Setbacks() (count int, last Setback) { return s.setbacks, s.lastSetback }
