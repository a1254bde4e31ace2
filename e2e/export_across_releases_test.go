package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/tool/salvage"
	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

// overtaken is an origin at which something happens before an export's first rows are listed.
type overtaken struct {
	*client.Origin
	meanwhile func()
}

func (o overtaken) List(ctx context.Context, request *freshetv1.ListRequest) (*freshetv1.ListResponse, error) {
	o.meanwhile()
	return o.Origin.List(ctx, request)
}

func TestAnExportKnowsOfSwitchesAndRetirementsSinceItsTime(t *testing.T) {
	c := startForRankersWithHistory(t)
	ofThatTime, ofV2 := t.TempDir(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	folder, err := disk.OS(t.TempDir())
	c.must(err)
	listing, retired, failure := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	source := overtaken{c.origin(), sync.OnceFunc(func() { close(listing); <-retired })}
	go func() {
		_, err := snapshot.Export{Origin: source, Folder: folder, FileBytes: 1 << 20, Progress: &snapshot.Progress{}}.Run(c.ctx)
		failure <- err
	}()
	<-listing
	c.fillRelease("v2", 2)
	beforeV2 := c.awaitRestorePoint()
	c.mustCommand("release", "complete", "v2")
	point := c.awaitRestorePoint()
	c.switchTo("v2", 2).Close()
	c.mustCommand("export", ofThatTime, "--at", point)
	c.checkCommandRefused("items@base", "export", t.TempDir(), "--table", "items")
	c.mustCommand("release", "retire", "base", "--force")
	close(retired)
	if err := <-failure; !strings.Contains(fmt.Sprint(err), "has been retired since") {
		t.Errorf("an export across the retirement of its live release: %v", err)
	}
	c.checkCommandRefused("is retired", "export", t.TempDir(), "--table", "items@base")
	c.checkCommandRefused("was complete at that time", "export", t.TempDir(), "--at", beforeV2)
	c.mustCommand("export", ofV2)

	// Base was live at that time, so v2 must not be promoted unasked.
	c.beginNewCluster()
	c.runPrintedCommands(1, "import", ofThatTime)
	c.awaitTableKnown("items@v2", c.Origins)
	c.checkCommandRefused("may have served v2", "import", ofThatTime)

	// The retirement of one cluster's base says nothing of another's.
	c.mustCommand("import", ofV2, "--others", "delete")
	c.expectOriginRows("items", 100)
}

func TestAnExportOfOneMomentKeepsUpWithEveryGroupsHistory(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	at, err := time.Parse(time.RFC3339, c.awaitRestorePoint())
	c.must(err)
	var reads atomic.Int32
	count := func(ctx context.Context, about *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if method == freshetv1.RollbackService_ReadHistory_FullMethodName {
			reads.Add(1)
		}
		return open(ctx, about, conn, method, options...)
	}
	origin, err := client.DialOrigin(c.ctx, []string{c.Origins[0].Address}, c.As(trust.Operator), grpc.WithChainStreamInterceptor(count))
	c.must(err)
	defer origin.Close()
	past, err := snapshot.NewPast(c.ctx, origin, at, nil, false)
	c.must(err)
	defer past.Close()
	_, err = past.List(c.ctx, &freshetv1.ListRequest{Table: "items"})
	if c.must(err); reads.Load() < 3 {
		t.Fatalf("it has read the history %d times, for three groups", reads.Load())
	}
	before := reads.Load()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.await(func() error {
		if reads.Load() < before+3 {
			return errors.New("it does not read on by itself")
		}
		return nil
	})
}

// countedFolder counts how often a partition's file is opened.
type countedFolder struct {
	disk.FS
	opened *atomic.Int32
}

func (f countedFolder) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, "partition-") {
		f.opened.Add(1)
	}
	return f.FS.Open(name)
}

func TestASalvageOfManyTablesReadsItsFoldersNoMoreThanOneOfASingleTable(t *testing.T) {
	c := start(t, smallest())
	c.publishNorm(c.publisher("trainer"), 0, 100, 1)
	c.awaitRegionRows(100)
	c.stopAll(c.Hosts[0])
	settings, err := config.Load(c.ConfigPath)
	c.must(err)
	openings := func(tables ...string) int32 {
		data, err := disk.ReadOnly(c.Hosts[0].Data)
		c.must(err)
		counted := countedFolder{data, new(atomic.Int32)}
		folders, err := salvage.Open(settings, "", []disk.FS{counted}, slog.New(slog.DiscardHandler))
		c.must(err)
		defer folders.Close()
		into, err := disk.OS(t.TempDir())
		c.must(err)
		_, err = snapshot.Export{Origin: folders, Folder: into, Tables: tables, FileBytes: 1 << 20, Progress: &snapshot.Progress{}, Salvage: folders.Salvage()}.Run(c.ctx)
		c.must(err)
		return counted.opened.Load()
	}
	if one, all := openings("users"), openings(); one == 0 || all > one {
		t.Errorf("partitions' files were opened %d times for one table, and %d for five", one, all)
	}
}
