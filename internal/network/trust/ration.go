package trust

import (
	"errors"
	"io"
)

// rationBytes is room for the largest TLS record, twice.
const rationBytes = 32 << 10

var errNoData = errors.New("the other end has sent 32 KiB of TLS with no data in it")

// Ration bounds what TLS reads from a socket between one piece of data and the next, the handshake included.
// TLS holds a message of its own until that is whole, also after the handshake, and lets one be 256 KiB long.
// No count above TLS sees those bytes. Data cannot come in the middle of such a message.
//
// The zero value is a full ration. It belongs to whoever reads the connection.
type Ration struct{ used int }

// Below reads from the socket, for TLS.
func (r *Ration) Below(socket io.Reader, into []byte) (int, error) {
	if r.used == rationBytes {
		return 0, errNoData
	}
	n, err := socket.Read(into[:min(len(into), rationBytes-r.used)])
	r.used += n
	return n, err
}

// Above reads from TLS.
func (r *Ration) Above(secured io.Reader, into []byte) (int, error) {
	n, err := secured.Read(into)
	if n > 0 {
		r.Renew()
	}
	return n, err
}

// Renew is for the end of the handshake.
func (r *Ration) Renew() { r.used = 0 }
