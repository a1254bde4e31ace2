package regional

import (
	"io"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
)

// pacedCopy is a copy whose saving is background work. A save holds no lock while it writes.
type pacedCopy struct {
	*serving.Copy
	pacer *background.Pacer
}

func (c pacedCopy) Save(to io.Writer) (row.Version, error) {
	return c.Copy.Save(&pacedWriter{to, c.pacer, clock.Now()})
}

type pacedWriter struct {
	to      io.Writer
	pacer   *background.Pacer
	resumed time.Duration
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	w.pacer.Done(w.resumed)
	w.resumed = clock.Now()
	return n, err
}
