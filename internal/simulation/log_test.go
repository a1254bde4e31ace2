package simulation

import (
	"bytes"
	"log/slog"

	"github.com/larkfeed/freshet/internal/feeding/coding"
)

func (w *world) logger(n *node) *slog.Logger {
	return slog.New(slog.NewTextHandler(nodeLog{w, n}, nil))
}

// nodeLog reads what a node logs. A block that fails its checksum only makes a feed begin again, which no other check
// would see. But the checksum is the last defence against a wrong value, so nothing but planted rows may put it to work.
type nodeLog struct {
	world *world
	node  *node
}

func (l nodeLog) Write(line []byte) (int, error) {
	w := l.world
	w.logf("%s: %s", l.node.Name, bytes.TrimSpace(line))
	if bytes.Contains(line, []byte("another sender has changed rows")) {
		w.restarts++
	}
	planted := w.unchecked != nil || len(w.flipped) > 0
	// Until an override or a restore has lost some of the log, all copies have one history.
	parted := bytes.Contains(line, []byte("has followed another log")) && w.terms.Restamped == 0 && w.backedUp == 0
	if parted || !planted && bytes.Contains(line, []byte(coding.ErrBase.Error())) {
		w.t.Errorf("at %v: %s: %s", w.now, l.node.Name, line)
	}
	lost := w.backedUp != 0 && bytes.Contains(line, []byte("a host offered a row that the origin has no record of"))
	if !planted && !lost && bytes.Contains(line, []byte("level=ERROR")) {
		w.t.Errorf("at %v: %s blames a machine that has done nothing wrong: %s", w.now, l.node.Name, line)
	}
	return len(line), nil
}
