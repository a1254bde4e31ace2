package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// guide is the cluster of docs/guide.md, run on one machine as the guide allows.
type guide struct {
	t   *testing.T
	ctx context.Context
	// folder stands for the workstation: it has freshet.yaml and certs.
	folder string
	// addresses moves the guide's first three machines to a part of loopback that no other test uses.
	addresses *strings.Replacer
}

// blocks returns a document's blocks of code in some language.
func (g guide) blocks(document, language string) (blocks []string) {
	text, err := os.ReadFile(filepath.Join("..", document))
	if err != nil {
		g.t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, g.addresses.Replace(match[1]))
	}
	if len(blocks) == 0 {
		g.t.Fatalf("%s has no %s", document, language)
	}
	return blocks
}

// readme returns the README's code in some language.
func (g guide) readme(language string) (trainer, ranker string) {
	blocks := g.blocks("README.md", language)
	if len(blocks) != 2 {
		g.t.Fatalf("the README has %d blocks of %s, and this test runs two", len(blocks), language)
	}
	return blocks[0], blocks[1]
}

func (g guide) write(name, text string) (path string) {
	path = filepath.Join(g.folder, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		g.t.Fatal(err)
	}
	return path
}

func (g guide) run(command *exec.Cmd) {
	g.t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		g.t.Fatalf("%s: %v:\n%s", command, err, output)
	}
}

// command returns a command that runs on the workstation.
func (g guide) command(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(g.ctx, program, arguments...)
	command.Dir, command.SysProcAttr = g.folder, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (g guide) freshet(line string) *exec.Cmd {
	return g.command(plainBinary, strings.Fields(g.addresses.Replace(line))...)
}

// followTheGuide takes the guide's configuration as it is written, and starts the nodes of its first three machines.
func followTheGuide(t *testing.T) guide {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	network := fmt.Sprintf("127.%d.%d.", 2+rand.IntN(250), rand.IntN(250))
	g := guide{t: t, ctx: ctx, folder: t.TempDir(), addresses: strings.NewReplacer("10.0.0.", network)}
	g.write("freshet.yaml", g.blocks("docs/guide.md", "yaml")[0])
	g.run(g.freshet("certs --config freshet.yaml --out certs"))
	for number, line := range []string{
		"origin --tls certs/origin/origin-1 --config freshet.yaml --name origin-1",
		"origin --tls certs/origin/origin-2 --config freshet.yaml --name origin-2",
		"origin --tls certs/origin/origin-3 --config freshet.yaml --name origin-3",
		"relay --tls certs/relay/home-1 --config freshet.yaml --name home-1",
		"relay --tls certs/relay/home-2 --config freshet.yaml --name home-2",
		"host --tls certs/host/home --region home --shard 0/1 --relay 10.0.0.1:7401,10.0.0.2:7401 --listen 10.0.0.3:7402",
	} {
		node := g.freshet(fmt.Sprintf("%s --data data-%d --log-level error", line, number))
		node.Stderr = t.Output()
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = node.Wait() }) // the test's context has ended, which kills it
	}
	g.run(g.freshet("init --config freshet.yaml --tls certs/operator"))
	for {
		output, err := g.freshet("get users 42 --relay 10.0.0.1:7401 --tls certs/reader").CombinedOutput()
		if err == nil {
			return g
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			t.Fatalf("the guide's cluster does not answer: %v: %s", err, output)
		}
	}
}

// readmeProgram gives the README's Go what its prose takes for granted.
const readmeProgram = `package main

import (
	"context"
	"log"
	"slices"
	"time"

	"github.com/larkfeed/freshet/client"
)

func train(ctx context.Context, weights []float32) error {
%s
	_ = versions
	return err
}

func rank(ctx context.Context) (weights []float32, _ error) {
%s
	return weights, err
}

func main() {
	ctx, published := context.Background(), slices.Repeat([]float32{0.25}, 128)
	if err := train(ctx, published); err != nil {
		log.Fatal(err)
	}
	for {
		served, err := rank(ctx)
		if err != nil {
			log.Fatal(err)
		}
		if slices.Equal(served, published) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}
`

func TestTheReadmesGoRunsOnTheGuidesCluster(t *testing.T) {
	g := followTheGuide(t)
	trainer, ranker := g.readme("go")
	program := filepath.Join(g.folder, "readme")
	g.run(exec.CommandContext(g.ctx, "go", "build", "-o", program, g.write("main.go", fmt.Sprintf(readmeProgram, trainer, ranker))))
	g.run(g.command(program))
}
