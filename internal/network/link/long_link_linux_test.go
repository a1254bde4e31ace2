package link

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/lab/network"
)

// BenchmarkLongLossyLink fills a budget over one connection, with a round trip of 150 ms and a loss of 1% each way.
// It fails if a buffer that is too small goes unreported, or one that is large enough is blamed. Run it with -benchtime 1x.
func BenchmarkLongLossyLink(b *testing.B) {
	const budget, warmUp, measured = 100e6, 6 * time.Second, 15 * time.Second
	for _, small := range []string{"neither", "tcp_wmem", "tcp_rmem"} {
		b.Run("small="+small, func(b *testing.B) {
			link := network.Link{From: "us", To: "eu"}
			wan, err := network.New([]network.Link{link}, 1)
			if errors.Is(err, network.ErrNotPermitted) {
				b.Skip(err)
			}
			check(err)
			b.Cleanup(func() { wan.Close() })
			// Only the sockets are in the machines' namespaces. This process would read the settings of its own.
			readSetting := mostBuffer
			b.Cleanup(func() { mostBuffer = readSetting })
			mostBuffer = func(setting string) uint64 {
				if setting == small {
					return 2 << 20
				}
				return 64 << 20
			}
			startIn := func(site string, backlog bool) *end {
				machine := must(wan.AddMachine(site))
				for _, setting := range []string{"tcp_wmem", "tcp_rmem"} {
					// These two belong to the machine's own network namespace.
					command := exec.Command("sysctl", "-w", fmt.Sprintf("net.ipv4.%s=4096 131072 %d", setting, mostBuffer(setting)))
					check(machine.Start(command))
					check(command.Wait())
				}
				return startOn(b, site, site, must(machine.Listen()), func(e *end) {
					e.Dial, e.backlog = machine.Dial, backlog
					e.SetBudgets(map[string]float64{"us": budget, "eu": budget}, 0)
				})
			}
			sender, receiver := startIn("us", true), startIn("eu", false)
			for _, way := range []network.Link{link, link.Reverse()} {
				must(wan.Impair(way, network.Impairment{Delay: 75 * time.Millisecond, Loss: 0.01}))
			}
			receiver.SetPeers([]Remote{sender.remote})
			time.Sleep(warmUp)
			before := sender.Usage()[0].Bytes
			time.Sleep(measured)
			used := 8 * float64(sender.Usage()[0].Bytes-before) / measured.Seconds() / budget
			b.ReportMetric(used, "of-budget")

			trouble := errors.Join(sender.Trouble(clock.Now()), receiver.Trouble(clock.Now()))
			named := trouble != nil && strings.Contains(trouble.Error(), small)
			if !named && (trouble != nil || small != "neither") {
				b.Errorf("%.2f of the budget was used, and the trouble is %v", used, trouble)
			}
		})
	}
}
