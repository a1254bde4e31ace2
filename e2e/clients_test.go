package e2e

import (
	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

func (c cluster) publisher(writer string) *client.Publisher {
	c.t.Helper()
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins), writer, c.As(trust.Trainer))
	c.must(err)
	c.t.Cleanup(func() { publisher.Close() })
	return publisher
}

func (c cluster) reader(region string) *client.Reader {
	c.t.Helper()
	reader, err := client.NewReader(c.ctx, local.Addresses(c.Relays[region][:1]), c.As(trust.Reader))
	c.must(err)
	c.t.Cleanup(func() { reader.Close() })
	return reader
}

func (c cluster) origin() *client.Origin {
	c.t.Helper()
	origin, err := client.DialOrigin(c.ctx, local.Addresses(c.Origins), c.As(trust.Operator))
	c.must(err)
	c.t.Cleanup(func() { origin.Close() })
	return origin
}

func (c cluster) askStatus() (*freshetv1.StatusResponse, error) {
	return client.Status(c.ctx, local.Addresses(c.Origins), c.As(trust.Monitor))
}

func (c cluster) status() *freshetv1.StatusResponse {
	c.t.Helper()
	status, err := c.askStatus()
	c.must(err)
	return status
}

// dial connects to any node as the operator.
func (c cluster) dial(address string) *grpc.ClientConn {
	return c.dialAs(address, c.As(trust.Operator))
}

func (c cluster) dialAs(address string, as grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, as, grpc.WithAuthority(trust.AnyNode))
	c.must(err)
	c.t.Cleanup(func() { connection.Close() })
	return connection
}
