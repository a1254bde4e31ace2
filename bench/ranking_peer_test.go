package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	labcluster "github.com/larkfeed/freshet/lab/cluster"
	"github.com/larkfeed/freshet/lab/network"
	"github.com/larkfeed/freshet/lab/redis"
)

// keysInMGET lets a server begin to answer before it has read all of a large request.
const keysInMGET = 512

// rankingPeer is Redis or Valkey, with a process for each shard, under the certificates of Freshet's hosts and readers.
// The caller divides the keys. That is the peer's best case, since Redis Cluster allows an MGET only the keys of one slot.
type rankingPeer struct {
	name   string
	shards []*goredis.Client
}

func startPeer(b *testing.B, cluster *local.Cluster, program string, shards int) rankingPeer {
	peer := rankingPeer{name: filepath.Base(program)}
	certs := labcluster.Certs(filepath.Dir(cluster.Credentials(trust.Reader)))
	asReader, err := certs.Client(string(trust.Reader))
	must(b, err)
	for range shards {
		machine, err := network.Loopback().AddMachine("europe")
		must(b, err)
		server, err := redis.Start(b.Context(), redis.Options{
			Name: peer.name, Program: program, Scratch: b.TempDir(), Logs: b.TempDir(), Machine: machine, Client: machine,
			Certs: certs.Host("europe"), TLS: asReader,
			Died: func(err error) { b.Errorf("%s ended by itself: %v", peer.name, err) },
		})
		must(b, err)
		b.Cleanup(func() { server.Close() })
		shard := goredis.NewClient(&goredis.Options{
			Addr: machine.Address, TLSConfig: asReader, Protocol: 2, ReadTimeout: time.Minute, ReadBufferSize: 1 << 20, WriteBufferSize: 64 << 10,
		})
		b.Cleanup(func() { shard.Close() })
		peer.shards = append(peer.shards, shard)
	}
	return peer
}

func (p rankingPeer) addresses() (all []string) {
	for _, shard := range p.shards {
		all = append(all, shard.Options().Addr)
	}
	return all
}

// place must agree with python/bench/ranking.py.
func (p rankingPeer) place(t int, id uint64) (shard int, key string) {
	name := rowName(t, id)
	return int(name) % len(p.shards), string(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), name))
}

func (p rankingPeer) write(ctx context.Context, t int, batch client.Batch) error {
	pairs := make([][]any, len(p.shards))
	for i, id := range batch.IDs {
		shard, key := p.place(t, id)
		pairs[shard] = append(pairs[shard], key, batch.Values[i*rankingRowBytes:][:rankingRowBytes])
	}
	for i, shard := range p.shards {
		if err := shard.MSet(ctx, pairs[i]...).Err(); err != nil {
			return err
		}
	}
	return nil
}

// lookUp sends each shard one pipeline of MGETs, side by side. Every query has as many ids.
func (p rankingPeer) lookUp(ctx context.Context, queries []client.Query) (func(t, i int) []byte, error) {
	type where struct{ shard, index int }
	ids := len(queries[0].IDs)
	places, keys := make([]where, 0, len(queries)*ids), make([][]string, len(p.shards))
	for t, query := range queries {
		for _, id := range query.IDs {
			shard, key := p.place(t, id)
			places, keys[shard] = append(places, where{shard, len(keys[shard])}), append(keys[shard], key)
		}
	}
	answers := make([][]*goredis.SliceCmd, len(p.shards))
	ask := func(shard int) error {
		pipeline := p.shards[shard].Pipeline()
		for some := range slices.Chunk(keys[shard], keysInMGET) {
			answers[shard] = append(answers[shard], pipeline.MGet(ctx, some...))
		}
		_, err := pipeline.Exec(ctx)
		return err
	}
	// The caller asks one shard itself, so a request to a single shard wakes no other goroutine.
	var others errgroup.Group
	for shard := range p.shards {
		if shard != places[0].shard && len(keys[shard]) > 0 {
			others.Go(func() error { return ask(shard) })
		}
	}
	err := errors.Join(ask(places[0].shard), others.Wait())
	return func(t, i int) []byte {
		at := places[t*ids+i]
		return []byte(answers[at.shard][at.index/keysInMGET].Val()[at.index%keysInMGET].(string))
	}, err
}
