package cluster

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/larkfeed/freshet/lab/network"
)

// AwaitReady polls the node's /readyz from a machine in its site, as a service manager would.
func (n *Node) AwaitReady(ctx context.Context, from *network.Machine) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Machine.Address+"/readyz", nil)
	if err != nil {
		return err
	}
	client := http.Client{Timeout: statusPatience, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return from.Dial(ctx, address) },
	}}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("%s did not become ready: %w", n.Name, ctx.Err())
}
