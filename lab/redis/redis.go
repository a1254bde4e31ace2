// Package redis runs real Redis replication as a peer to measure Freshet against:
// a primary at the training site, and one replica of everything in each region.
//
// Redis gets its best case. It writes nothing to disk, and its replication buffer
// has no limit, so a replica that falls behind is never dropped for a full resync.
package redis

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/process"
	"github.com/larkfeed/freshet/lab/traffic"
)

var settings = []string{
	"--protected-mode", "no", "--save", "", "--appendonly", "no",
	"--client-output-buffer-limit", "replica 0 0 0", "--repl-timeout", "86400", "--repl-diskless-sync-delay", "0",
}

// Server is a redis-server, and a client of it. It is a [traffic.Publisher] and a [traffic.Host].
type Server struct {
	*process.Process
	name   string
	client *redis.Client
}

// Options says how to start a server.
type Options struct {
	Name, Program, Scratch, Logs string
	Machine, Client              *network.Machine
	Primary                      *Server // nil for the primary itself
	Died                         func(error)
	// Certs, if set, is the folder of a Freshet host. The server then has that host's TLS, and its client calls with TLS.
	// Such a server cannot replicate.
	Certs string
	TLS   *tls.Config
}

// Start starts a server. It returns once the server answers.
func Start(ctx context.Context, o Options) (*Server, error) {
	folder := filepath.Join(o.Scratch, o.Name)
	if err := os.Mkdir(folder, 0o755); err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(o.Machine.Address)
	command := slices.Concat([]string{o.Program, "--bind", host, "--dir", folder}, listening(port, o.Certs), settings)
	if o.Primary != nil {
		host, port, _ := net.SplitHostPort(o.Primary.Machine.Address)
		command = append(command, "--replicaof", host, port)
	}
	server := &process.Process{Machine: o.Machine, Command: command, LogPath: filepath.Join(o.Logs, o.Name+".log"), Died: o.Died}
	if err := server.Start(); err != nil {
		return nil, fmt.Errorf("%w: install redis-server, or give its path with --redis-server", err)
	}
	s := &Server{Process: server, name: o.Name, client: redis.NewClient(&redis.Options{
		Addr:                  o.Machine.Address,
		Dialer:                o.dial,
		ContextTimeoutEnabled: true,
		ReadTimeout:           10 * time.Second,
		MaxRetries:            -1, // a late retry could overwrite a newer value
		PoolSize:              64,
		Protocol:              2,
	})}
	for s.Ready(ctx) != nil {
		if ctx.Err() != nil {
			return nil, errors.Join(fmt.Errorf("%s does not answer", o.Name), s.Close())
		}
		time.Sleep(100 * time.Millisecond)
	}
	return s, nil
}

// listening gives a server with certificates what two Freshet programs agree on: TLS 1.3, AES-128-GCM, and a certificate at each end.
func listening(port, certs string) []string {
	if certs == "" {
		return []string{"--port", port}
	}
	return []string{
		"--port", "0", "--tls-port", port, "--tls-protocols", "TLSv1.3", "--tls-ciphersuites", "TLS_AES_128_GCM_SHA256", "--tls-auth-clients", "yes",
		"--tls-cert-file", filepath.Join(certs, "tls.crt"), "--tls-key-file", filepath.Join(certs, "tls.key"), "--tls-ca-cert-file", filepath.Join(certs, "ca.crt"),
	}
}

func (o Options) dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := o.Client.Dial(ctx, address)
	if err != nil || o.TLS == nil {
		return conn, err
	}
	return tls.Client(conn, o.TLS), nil
}

// Close kills the server.
func (s *Server) Close() error {
	s.Kill()
	return s.client.Close()
}

func key(table string, id uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(table+":"), id))
}

// Publish sets and deletes rows. Redis has no versions, so each row gets version 1.
func (s *Server) Publish(ctx context.Context, table string, writes []traffic.Write) ([]uint64, error) {
	var pairs []any
	pipeline, versions := s.client.Pipeline(), make([]uint64, len(writes))
	for i, write := range writes {
		versions[i] = 1
		if write.Value == nil {
			pipeline.Del(ctx, key(table, write.ID))
		} else {
			pairs = append(pairs, key(table, write.ID), write.Value)
		}
	}
	if len(pairs) > 0 {
		pipeline.MSet(ctx, pairs...)
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		return nil, err
	}
	return versions, nil
}

// Lookup returns rows.
func (s *Server) Lookup(ctx context.Context, table string, ids []uint64) ([]traffic.Answer, error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = key(table, id)
	}
	values, err := s.client.MGet(ctx, keys...).Result()
	if err != nil {
		return nil, err
	}
	answers := make([]traffic.Answer, len(ids))
	for i, value := range values {
		answers[i] = traffic.Answer{ID: ids[i], Host: s.name}
		if text, found := value.(string); found {
			answers[i].Value = []byte(text)
		}
	}
	return answers, nil
}

// Ready returns nil if the server answers, which it does however far behind it is.
func (s *Server) Ready(ctx context.Context) error { return s.client.Ping(ctx).Err() }

// Holds is true of every row.
func (*Server) Holds(string, uint64) bool { return true }

// Scan passes on all the rows of a table.
func (s *Server) Scan(ctx context.Context, table string, _ client.Part, batch func([]traffic.Answer)) error {
	for cursor := uint64(0); ; {
		keys, next, err := s.client.Scan(ctx, cursor, table+":????????", 1000).Result()
		if err != nil {
			return err
		}
		if len(keys) > 0 {
			ids := make([]uint64, len(keys))
			for i, key := range keys {
				ids[i] = binary.BigEndian.Uint64([]byte(key[len(key)-8:]))
			}
			answers, err := s.Lookup(ctx, table, ids)
			if err != nil {
				return err
			}
			batch(answers)
		}
		cursor = next
		if cursor == 0 {
			return nil
		}
	}
}
