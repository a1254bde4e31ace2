package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAStalledReaderCostsLinesThatAreCounted(t *testing.T) {
	reader, writer := io.Pipe()
	queue := New(writer, func(lines int) []byte { return fmt.Appendf(nil, "dropped %d\n", lines) })
	const lines = 3000
	padding := strings.Repeat(".", 1000)
	for i := range lines {
		fmt.Fprintf(queue, "line %d %s\n", i, padding)
	}
	if queue.Flush(time.Millisecond) {
		t.Fatal("the queue is flushed, though nothing has read it")
	}
	go func() {
		queue.Flush(time.Minute)
		fmt.Fprintf(queue, "line %d\n", lines)
		queue.Flush(time.Minute)
		writer.Close()
	}()
	next, kept := 0, 0
	for scanner := bufio.NewScanner(reader); scanner.Scan(); {
		var kind string
		var number int
		if _, err := fmt.Sscan(scanner.Text(), &kind, &number); err != nil || kind == "line" && number != next {
			t.Fatalf("read %.20q where line %d was due (%v)", scanner.Text(), next, err)
		}
		if kind == "dropped" {
			next += number
			continue
		}
		next, kept = next+1, kept+len(scanner.Text())
	}
	if next != lines+1 || kept < mostBytes*9/10 || kept > mostBytes*11/10 {
		t.Errorf("%d of %d lines are accounted for, and %d bytes were kept", next, lines+1, kept)
	}
}
