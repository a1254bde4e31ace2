package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// describingOrigin has heard of the table "added" if knows is set, and is then slow to answer.
type describingOrigin struct {
	freshetv1.UnimplementedDirectoryServiceServer
	knows atomic.Bool
}

func (o *describingOrigin) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	description := &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_ORIGIN, Partitions: 1, Groups: 1}
	if o.knows.Load() {
		time.Sleep(200 * time.Millisecond)
		description.Tables = []*freshetv1.Table{{Name: "added", Format: freshetv1.Format_FORMAT_FP32, Dimension: 4}}
	}
	return description, nil
}

func TestATableIsNotUnknownBecauseTheQuickestOriginNodeIsCutOff(t *testing.T) {
	var cutOff, other describingOrigin
	var addresses []string
	for _, node := range []*describingOrigin{&cutOff, &other} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		freshetv1.RegisterDirectoryServiceServer(server, node)
		go server.Serve(listener)
		defer server.Stop()
		addresses = append(addresses, listener.Addr().String())
	}
	origin, err := DialOrigin(t.Context(), addresses)
	if err != nil {
		t.Fatal(err)
	}
	defer origin.Close()
	other.knows.Store(true)
	if _, err := origin.table(t.Context(), "added"); err != nil {
		t.Error(err)
	}
	if _, err := origin.table(t.Context(), "misspelt"); err == nil || len(origin.Tables()) != 1 {
		t.Errorf("a table that no node has gives the error %v, and leaves the tables %v", err, origin.Tables())
	}
}
