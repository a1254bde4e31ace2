package pinned

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestOnlyBytesThatLingerAndThatNobodyElseHasAreLost(t *testing.T) {
	noise := func() []byte {
		made := make([]byte, 3*pieceBytes+5)
		_, _ = rand.NewChaCha8([32]byte{}).Read(made)
		return made
	}
	stored := noise()
	current, replaced := Pin(stored), Pin(noise())
	TakeBack()
	recent := Pin(noise())
	TakeBack()
	runtime.GC()
	for b, want := range map[*Bytes]error{current: nil, recent: nil, replaced: ErrTakenBack} {
		var out bytes.Buffer
		if _, err := b.WriteTo(&out); !errors.Is(err, want) || err == nil && !bytes.Equal(out.Bytes(), stored) {
			t.Errorf("it wrote %d bytes with the error %v, want %v", out.Len(), err, want)
		}
		b.Close()
	}
	if len(open.all) > 0 {
		t.Error("closed ones are still listed")
	}
}
