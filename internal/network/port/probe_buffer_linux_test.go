package port

import (
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestTheKernelHoldsLittleOfTheAnswersThatAProbeDoesNotRead(t *testing.T) {
	p, _ := serveHost(t)
	conn := must(net.Dial("tcp", p.Address()))
	defer conn.Close()
	// Each is answered by a redirect that quotes it.
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(conn, strings.Repeat("GET //"+strings.Repeat("<", 3000)+" HTTP/1.1\r\nHost: a\r\n\r\n", 200))
	time.Sleep(time.Second)
	socket := fmt.Sprintf(`:%04X \w+:%04X \w+ (\w+):`, conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port)
	for _, found := range regexp.MustCompile(socket).FindAllSubmatch(must(os.ReadFile("/proc/net/tcp")), -1) {
		if held := must(strconv.ParseInt(string(found[1]), 16, 64)); held > 128<<10 {
			t.Errorf("the kernel holds %d bytes for the caller", held)
		}
	}
}
