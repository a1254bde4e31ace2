//go:build browser

package e2e

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/internal/tool/page"
)

// tab is a page in a headless Chromium. It leaves pictures in out/screenshots.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) tab {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// see waits until the visible text of an element matches a pattern.
func (b tab) see(selector, pattern string) {
	b.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText).join("\n")`, selector)
	for last := ""; ; time.Sleep(100 * time.Millisecond) {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script))
		if err != nil {
			b.t.Fatalf("%s shows %q, and never %q: %v", selector, last, pattern, err)
		}
		if last = text; regexp.MustCompile(pattern).MatchString(text) {
			return
		}
	}
}

func (b tab) check(claim, script string) {
	b.t.Helper()
	if holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script)); !holds {
		b.t.Errorf("it is not so that %s (%v)", claim, err)
	}
}

func (b tab) flip(name string, on bool) {
	b.t.Helper()
	b.do(chromedp.Click(fmt.Sprintf(`[data-switch=%q]`, name)))
	b.see(fmt.Sprintf(`[data-switch=%q][aria-checked="%t"]`, name, on), ".")
}

func (b tab) photograph(name string) {
	b.t.Helper()
	const folder = "../out/screenshots"
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err := cmp.Or(err, os.MkdirAll(folder, 0o755), os.WriteFile(filepath.Join(folder, name+".png"), picture, 0o644)); err != nil {
		b.t.Error(err)
	}
}

// servePage runs a command until the test ends or stop is called, and returns the address that it prints.
func servePage(t *testing.T, arguments ...string) (url string, stop func()) {
	command := exec.Command(binary, arguments...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err := cmp.Or(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() {
		if err := cmp.Or(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Errorf("freshet %s: %v", arguments[0], err)
		}
	})
	t.Cleanup(stop)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if url, found := strings.CutPrefix(lines.Text(), "The status page is at "); found {
			go io.Copy(io.Discard, output)
			return url, stop
		}
	}
	t.Fatal("the command printed no address")
	return "", nil
}

func TestBrowserBreaksTheDemoAndSeesItRecover(t *testing.T) {
	url, _ := servePage(t, "demo")
	b := openTab(t, url)
	b.see("#verdict", "All is well")
	b.see(`[data-region="europe"]`, `(?s)fresh.*target 60 s.*bound 90 s.*6 of 6 ready.*% of 500 kbps`)

	b.see(`[data-table="items"]`, `exact\s+none\s+0\s+0`)
	b.see(`[data-activity="items"]`, `(?s)[1-9][\d,]*/s.*s ago.*s europe.*% training -> europe.*% europe`)
	b.photograph("demo-well")
	b.do(chromedp.EmulateViewport(360, 800))
	b.check("the list of tables scrolls", `(list => { list.scrollLeft = 50; list.id = "scrolled"; return list.scrollLeft === 50 })(document.querySelector("#activity .rows"))`)
	b.see("#activity .rows:not(#scrolled)", "items")
	b.check("it stays there when its figures change", `document.querySelector("#activity .rows").scrollLeft === 50`)
	b.do(chromedp.EmulateViewport(1200, 800))
	b.flip("europe", false)
	b.flip("origin-1", false)
	b.flip("asia-host-2", false)
	b.see(`[data-region="europe"]`, `stale at worst; silent for`)
	b.see(`[data-code="region_silent"]`, "move its traffic")
	b.see(`[data-node="origin-1"]`, "down")
	b.see(`[data-region="asia"]`, `(?s)5 of 6 ready.*1 gone.*asia-host-2`)
	b.photograph("demo-broken")

	for _, name := range []string{"europe", "origin-1", "asia-host-2"} {
		b.flip(name, true)
	}
	b.see("body", `(?s)All is well(.*6 of 6 ready){3}`)
	b.photograph("demo-recovered")
}

func TestBrowserSwitchesOnAutoAndSeesTheStalenessFall(t *testing.T) {
	url, _ := servePage(t, "demo")
	b := openTab(t, url)
	b.see(`[data-reader="europe"]`, `europe ([5-9]|\d\d)\.\d+ s`)
	b.photograph("demo-exact")
	b.flip("auto", true)
	b.see(`[data-table="items"]`, `auto\s+2\^-\d+.*e-6.*e-6`)
	b.see(`[data-reader="europe"]`, `europe 0\.[0-4]\d s`)
	b.see(`[data-region="europe"] .staleness`, `^\d(\.\d)? s`)
	b.photograph("demo-auto")
	b.flip("auto", false)
	b.see(`[data-table="items"]`, `exact\s+none\s+\S+e-6`)
}

func TestBrowserIsToldWhenThePageIsOld(t *testing.T) {
	c := start(t, smallest())
	url, stop := servePage(t, "watch", "--config", c.ConfigPath, "--tls", c.Credentials(trust.Monitor), "--listen", "127.0.0.1:0")
	b := openTab(t, url)
	b.see(`[data-region="europe"]`, `(?s)target 10 min.*bound 15 min.*60 min ago.*3 of 3 ready`)
	b.see("#doubt, button", "^$")
	b.check("all comes from the binary", `performance.getEntriesByType("resource").every(r => r.name.startsWith(origin) && r.responseStatus == 200)`)
	response, err := http.Post(url+"demo/europe/off", "", nil)
	c.must(err)
	if response.Body.Close(); response.StatusCode != http.StatusMethodNotAllowed {
		t.Errorf("outside the demo, a switch answers %s", response.Status)
	}

	for _, origin := range c.Origins {
		origin.Kill()
	}
	b.see("#doubt", `(?s)What you see is .* old.*no origin node answered`)
	b.see("#verdict", "State unknown")
	b.photograph("origin-down")

	late, _ := servePage(t, "watch", "--origin", strings.Join(local.Addresses(c.Origins), ","), "--listen", "127.0.0.1:0")
	openTab(t, late).see("#doubt", "There is no status to show")

	c.must(c.Origins[2].Start())
	b.see("#doubt", "^$")
	b.see(`[data-code="no_leader"]`, "cannot be published")
	stop()
	b.see("#doubt", `(?s)What you see is .* old.*server does not answer`)
}

// largest is the status of the largest cluster that Freshet is designed for, as a mesh with hosts in every kind of trouble.
func largest(context.Context) (*freshetv1.StatusResponse, error) {
	status := &freshetv1.StatusResponse{Cluster: "large", Target: durationpb.New(10 * time.Minute), Bound: durationpb.New(15 * time.Minute)}
	examples := slices.Repeat([]string{"<img id=injected>" + strings.Repeat("long", 15) + ": partition 7 may be 15m2s stale"}, 8)
	for i := range 8 {
		region := &freshetv1.RegionStatus{
			Name: fmt.Sprint("region-", i), Relays: 8, RelaysUp: 8, Hosts: 2000, HostsReady: 1996,
			FrontierAge: durationpb.New(time.Duration(i) * 2 * time.Minute), Rows: 12e9, BacklogRows: 3e9,
		}
		for cause := range freshetv1.UnreadyCause(4) {
			region.Unready = append(region.Unready, &freshetv1.UnreadyHosts{Cause: cause + 1, Count: 1, Examples: examples})
		}
		for from := range 8 {
			status.Links = append(status.Links,
				&freshetv1.LinkStatus{From: fmt.Sprint("site-", from), To: region.Name, BudgetBitsPerSecond: 10e9, UsedBitsPerSecond: 9e9})
		}
		status.Regions = append(status.Regions, region)
	}
	for i := range 200 {
		status.Tables = append(status.Tables, &freshetv1.TableStatus{
			Name: fmt.Sprint(strings.Repeat("long", 10), i), Precision: "auto", Step: proto.Float64(0x1p-7), FinerShare: float64(i%2) / 4,
			RoundingError: proto.Float64(509e-6), HeldAtLimit: i%2 == 0,
		})
	}
	for i := range 1024 {
		mirror := &freshetv1.MirrorStatus{State: freshetv1.MirrorState_MIRROR_STATE_RUNNING, Behind: durationpb.New(time.Second), ReportedAgo: durationpb.New(time.Second)}
		if i == 700 {
			mirror.State, mirror.ReportedAgo = freshetv1.MirrorState_MIRROR_STATE_SILENT, durationpb.New(3*time.Minute)
		}
		status.Writers = append(status.Writers, &freshetv1.WriterStatus{Name: fmt.Sprint("<b>rank-", i), PublishedAgo: mirror.ReportedAgo, Mirror: mirror})
	}
	for i := range uint64(1000) {
		table := &freshetv1.TableActivity{
			Name: fmt.Sprint("<b>table-", i), Rows: new(i * 1e7), Bytes: new(i * 256e7), PublishedRowsPerSecond: 23_000, PublishedAgo: durationpb.New(time.Second),
		}
		for _, region := range status.Regions[:3] {
			table.Links = append(table.Links, &freshetv1.TableOnLink{From: "training", To: region.Name, BudgetShare: 0.002})
			table.Regions = append(table.Regions, &freshetv1.TableInRegion{Region: region.Name, ReadStaleness: region.FrontierAge, NotFoundShare: new(0.01)})
		}
		status.Activity = append(status.Activity, table)
	}
	return status, nil
}

func TestBrowserShowsThousandsOfHostsOnAnyScreen(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go page.New(time.Hour, largest).Serve(t.Context(), listener)
	b := openTab(t, "http://"+listener.Addr().String())
	b.see(`[data-region="region-7"]`, `(?s)14 min.*1,996 of 2,000 ready.*1 too stale to answer.*<img id=injected>.*90% of 10 Gbps`)
	b.see("#tables", `(?s)long0\s+auto\s+2\^-7.*at its limit.*509e-6.*2\^-8 for 25% of rows`)
	b.see("#writers", `(?s)1 with a silent mirror, 1,023 publishing.*Mirror\s+<b>rank-700\s+with a silent mirror\s+3m ago`)
	b.see("#activity", `(?s)100 of 1,000 tables.*<b>table-999\s+9,990,000,000\s+2.6 TB\s+23,000/s\s+1.0s ago\s+4m region-2`)
	for _, width := range []int64{360, 1440} {
		b.do(chromedp.EmulateViewport(width, 900))
		b.check("nothing sticks out sideways", `[document.documentElement, ...document.querySelectorAll(".card")].every(e => e.scrollWidth <= e.clientWidth)`)
		b.check("one host in 2,000 can be seen", `[...document.querySelectorAll(".bar i")].every(e => e.offsetWidth >= 4)`)
		b.photograph(fmt.Sprint("largest-", width))
	}
}
