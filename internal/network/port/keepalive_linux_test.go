package port

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"
)

func TestAnIdleConnectionIsProbedBeforeAFirewallForgetsIt(t *testing.T) {
	p, _ := serveHost(t)
	conn := must(net.Dial("tcp", p.Address()))
	defer conn.Close()
	must(io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n"))
	must(conn.Read(make([]byte, 1000)))
	// Timer 2 is the keep-alive's, and counts hundredths of a second.
	timer := regexp.MustCompile(fmt.Sprintf(`:%04X \w+:%04X \w+ \w+:\w+ 02:(\w+)`, conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port))
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if found := timer.FindSubmatch(must(os.ReadFile("/proc/net/tcp"))); found != nil {
			if due := must(strconv.ParseInt(string(found[1]), 16, 64)) / 100; due > 30 {
				t.Errorf("the first probe is due in %d s", due)
			}
			return
		}
	}
	t.Error("no probe is due")
}
