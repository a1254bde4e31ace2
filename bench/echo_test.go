package bench

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/internal/network/cork"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// echoVariable, if it is set to a folder of certificates, makes this program an echo server.
const echoVariable = "FRESHET_BENCH_ECHO"

const (
	idBytes      = 8
	mostEchoRows = 100_000
)

// echoes is the roofline of a lookup: a process for each shard, which takes ids and returns as many rows of zeros, with Go's TLS.
type echoes []echo

type echo struct {
	net.Conn
	buffer []byte
}

// serveEcho prints its address, and serves one connection. A request's first word is its number of rows.
func serveEcho(folder string) error {
	credentials, err := trust.Load(folder)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	socket, err := listener.Accept()
	if err != nil {
		return err
	}
	corked := &cork.Conn{Conn: socket}
	secured := tls.Server(corked, credentials.Config())
	buffer := make([]byte, mostEchoRows*rankingRowBytes)
	for {
		if _, err := io.ReadFull(secured, buffer[:idBytes]); err != nil {
			return err
		}
		rows := binary.LittleEndian.Uint64(buffer)
		if _, err := io.ReadFull(secured, buffer[idBytes:rows*idBytes]); err != nil {
			return err
		}
		if _, err := corked.Gather(secured, buffer[:rows*rankingRowBytes]); err != nil {
			return err
		}
	}
}

type readAhead struct {
	net.Conn
	reader *bufio.Reader
}

func (r readAhead) Read(into []byte) (int, error) { return r.reader.Read(into) }

func startEchoes(b *testing.B, cluster *local.Cluster, count int) (all echoes) {
	credentials, err := trust.Load(cluster.Credentials(trust.Reader, ""))
	must(b, err)
	config := credentials.Config()
	config.ServerName = trust.Host.ServerName()
	for range count {
		command := exec.CommandContext(b.Context(), os.Args[0])
		command.Env = append(os.Environ(), echoVariable+"="+cluster.Credentials(trust.Host, "europe"))
		output, err := command.StdoutPipe()
		must(b, err)
		must(b, command.Start())
		b.Cleanup(func() { _ = command.Wait() }) // it has been killed
		var address string
		_, err = fmt.Fscanln(output, &address)
		must(b, err)
		socket, err := net.Dial("tcp", address)
		must(b, err)
		b.Cleanup(func() { socket.Close() })
		secured := tls.Client(readAhead{socket, bufio.NewReaderSize(socket, 64<<10)}, config)
		all = append(all, echo{secured, make([]byte, mostEchoRows*rankingRowBytes)})
	}
	return all
}

// timeRequest spreads rows over the servers at random. As in a Reader, only a large request has a goroutine for each.
func (all echoes) timeRequest(b *testing.B, rows int) (milliseconds float64) {
	shares := make([]int, len(all))
	for range rows {
		shares[rand.N(len(all))]++
	}
	began := time.Now()
	for i, e := range all {
		if shares[i] > 0 {
			binary.LittleEndian.PutUint64(e.buffer, uint64(shares[i]))
			if _, err := e.Write(e.buffer[:shares[i]*idBytes]); err != nil {
				b.Fatal(err)
			}
		}
	}
	var readers errgroup.Group
	for i, e := range all {
		read := func() error {
			_, err := io.ReadFull(e, e.buffer[:shares[i]*rankingRowBytes])
			return err
		}
		if rows > 1000 {
			readers.Go(read)
		} else if err := read(); err != nil {
			b.Fatal(err)
		}
	}
	err := readers.Wait()
	took := time.Since(began)
	must(b, err)
	return 1000 * took.Seconds()
}
