package e2e

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

const keyUpdatePool = 128

// A plain host's certificate gives no right to an origin node, and a host that lies may harm only its own readers.
// Its holder makes a feed's handshake with each origin node, and sends TLS key updates in place of a hello.
// Other connections then push those out of the pool of unproven callers. Once it has gone, the origin must still work.
func TestKeyUpdatesFromAStolenHostFolderDoNotHangTheOrigin(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	// The pool has an eighth of a node's descriptors, and at most 4,096. A small one only makes this test quicker.
	plan := smallest()
	plan.Binary = filepath.Join(t.TempDir(), "freshet")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %s \"$@\"\n", 8*keyUpdatePool, binary)
	if err := os.WriteFile(plan.Binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	c := start(t, plan)
	publisher := c.publisher("trainer")
	reader := c.reader("europe")
	// publish returns once the region serves a row that has just been published.
	publish := func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		versions, err := publisher.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{1}, Values: client.Encode(nil, client.FP32, []float32{1, 2, 3, 4})})
		if err != nil {
			return err
		}
		return c.Await(ctx, func() error {
			rows, err := reader.Lookup(ctx, "users", []uint64{1})
			if err == nil && rows.Versions[0] < versions[0] {
				err = errors.New("a row was acknowledged, and has not reached the region")
			}
			return err
		})
	}
	c.must(publish())

	// Each of a round's connections is one try at a race.
	for _, node := range c.Origins {
		for round := 0; round < 3 && c.answersAFeedsHandshake(node); round++ {
			c.sendKeyUpdatesUntilCrowdedOut(node)
		}
	}

	time.Sleep(5 * time.Second) // the caller has closed all its connections
	if err := publish(); err != nil {
		t.Errorf("the caller has gone, and the origin does not work: %v", err)
		for _, node := range c.Origins {
			_, livez := c.fetch(node, "/livez")
			_ = node.Signal(syscall.SIGQUIT)
			time.Sleep(time.Second)
			t.Logf("%s: /livez gives the error %v, and its throttle is blocked in deal: %t",
				node.Name, livez, strings.Contains(node.Log(1<<20), "link.(*throttle).deal.func1"))
			node.Kill()
		}
	}
}

// answersAFeedsHandshake reports whether a node can still send to another site.
func (c cluster) answersAFeedsHandshake(node *local.Process) bool {
	connection := c.secure(node, c.Credentials(trust.Host, "europe"), c.hello(replica.Identity{Site: "europe"}, true))
	defer connection.Close()
	c.must(connection.SetDeadline(time.Now().Add(10 * time.Second)))
	return !errors.Is(connection.(*tls.Conn).Handshake(), os.ErrDeadlineExceeded)
}

func (c cluster) sendKeyUpdatesUntilCrowdedOut(node *local.Process) {
	// Every connection has begun a hello of 2,048 bytes, and is kept open by one more byte each second.
	longHello := []byte{port.FeedByte, 8, 0}
	var mu sync.Mutex
	var open []net.Conn
	var keepOpen []func()
	defer func() {
		for _, connection := range open {
			connection.Close()
		}
	}()
	defer c.inBackground(func() error {
		time.Sleep(time.Second)
		mu.Lock()
		all := keepOpen
		mu.Unlock()
		for _, send := range all {
			send()
		}
		return nil
	})()
	dial := func(opening []byte) net.Conn {
		connection, err := net.DialTimeout("tcp", node.Address, 10*time.Second)
		c.must(err)
		open = append(open, connection)
		_, err = connection.Write(opening)
		c.must(err)
		return connection
	}
	keep := func(send func()) {
		mu.Lock()
		defer mu.Unlock()
		keepOpen = append(keepOpen, send)
	}

	knock := c.hello(replica.Identity{Site: "europe"}, true)
	var writers []*keyUpdateWriter
	for range 60 {
		var keys bytes.Buffer
		settings := c.load(c.Credentials(trust.Host, "europe")).Config()
		settings.ServerName, settings.KeyLogWriter = trust.AnyNode, &keys
		connection := dial(knock)
		secured := tls.Client(connection, settings)
		c.must(secured.Handshake())
		if secured.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			c.t.Skip("this test writes only AES-128 records")
		}
		_, line, _ := strings.Cut(keys.String(), "CLIENT_TRAFFIC_SECRET_0")
		secret, err := hex.DecodeString(strings.Fields(line)[1])
		c.must(err)
		writer := &keyUpdateWriter{connection: connection, secret: secret}
		c.must(writer.send(longHello, 0))
		keep(func() { _ = writer.send([]byte{0}, 0) })
		writers = append(writers, writer)
	}

	// These need no certificate. With them the pool is full, so each further one pushes out the oldest.
	crowd := func() {
		connection := dial(longHello)
		keep(func() { _, _ = connection.Write([]byte{0}) })
	}
	for range keyUpdatePool - len(writers) {
		crowd()
	}
	time.Sleep(2 * time.Second)

	for _, writer := range writers {
		c.must(writer.connection.SetDeadline(time.Now().Add(8 * time.Second)))
		var sending sync.WaitGroup
		// Go's TLS takes only 16 key updates in a row, so a byte of the hello goes between them.
		sending.Go(func() { _ = writer.send(make([]byte, 500), 15) })
		_, err := writer.connection.Read(make([]byte, 1)) // the node has begun to answer them
		if err == nil {
			crowd()
			_, err = io.Copy(io.Discard, writer.connection)
		}
		sending.Wait()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return // either the node hangs, or the pool is no longer full
		}
	}
}

// keyUpdateWriter makes a client's TLS 1.3 records, since package tls cannot be asked for a key update. See RFC 8446, 4.6.3, 5.2 and 7.
type keyUpdateWriter struct {
	connection net.Conn

	mu       sync.Mutex
	secret   []byte
	sequence byte
	records  []byte
}

const tlsHandshakeType, tlsDataType = 22, 23

// send writes some bytes, with so many key updates after each.
func (w *keyUpdateWriter) send(content []byte, updates int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.records = w.records[:0]
	for _, next := range content {
		w.seal(next, tlsDataType)
		for range updates {
			w.keyUpdate()
		}
	}
	_, err := w.connection.Write(w.records)
	return err
}

// keyUpdate asks for one in return.
func (w *keyUpdateWriter) keyUpdate() {
	const keyUpdate, updateRequested = 24, 1
	w.seal(keyUpdate, 0, 0, 1, updateRequested, tlsHandshakeType)
	w.secret, w.sequence = w.expand("traffic upd", 32), 0
}

func (w *keyUpdateWriter) seal(content ...byte) {
	block, _ := aes.NewCipher(w.expand("key", 16))
	sealer, _ := cipher.NewGCM(block)
	nonce := w.expand("iv", 12)
	nonce[11] ^= w.sequence
	w.sequence++
	header := []byte{tlsDataType, 3, 3, 0, byte(len(content) + sealer.Overhead())}
	w.records = sealer.Seal(append(w.records, header...), nonce, content, header)
}

func (w *keyUpdateWriter) expand(label string, length byte) []byte {
	label = "tls13 " + label
	key, _ := hkdf.Expand(sha256.New, w.secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
	return key
}
