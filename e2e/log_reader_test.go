package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/tool/local"
)

func fillPipe(writer *os.File) error {
	if err := writer.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	if _, err := writer.Write(make([]byte, 16<<20)); !os.IsTimeout(err) {
		return err
	}
	return nil
}

func TestNodesOutliveTheReaderOfTheirLogs(t *testing.T) {
	for name, fail := range map[string]func(reader, writer *os.File) error{
		"gone":    func(reader, _ *os.File) error { return reader.Close() },
		"stalled": func(_, writer *os.File) error { return fillPipe(writer) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, smallest())
			reader, writer, err := os.Pipe()
			c.must(err)
			defer reader.Close()
			defer writer.Close()
			c.must(fail(reader, writer))
			for _, node := range []*local.Process{c.Hosts[0], c.Relays["europe"][0], c.Origins[0]} {
				node.Kill()
				node.LogTo = writer
				c.must(node.Start())
			}
			c.must(c.AwaitReady(c.ctx))
			trainer := newTrainer(c.publisher("trainer"))
			c.publishUsers(trainer, 1, hundredUsers(0), nil)
			c.awaitEqual(trainer)
			c.must(c.Origins[0].Stop())
		})
	}
}
