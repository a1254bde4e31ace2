package reach

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
)

// The answers are a mock's: no packet leaves the process.
func TestOnlyADenialConfirmsThatANameIsGone(t *testing.T) {
	const serverFailure, noSuchName = 2, 3
	for code, want := range map[byte]bool{serverFailure: false, noSuchName: true} {
		answer := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				var length uint16
				if binary.Read(far, binary.BigEndian, &length) != nil {
					return
				}
				message := make([]byte, length)
				if _, err := io.ReadFull(far, message); err == nil {
					message[2], message[3] = 0x81, 0x80|code
					_, _ = far.Write(append(binary.BigEndian.AppendUint16(nil, length), message...))
				}
			}()
			return near, nil
		}
		if got := isGone("relay.corp.test", answer); got != want {
			t.Errorf("after answers with code %d, the name is gone: %t", code, got)
		}
	}
	if isGone("relay.corp.test", func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }) {
		t.Error("the name is gone though no server answered")
	}
}
