// Package lookup answers lookups and scans from one shard. A host runs it, and so does a relay that serves.
package lookup

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/software"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/node/regional"
)

const (
	// lameDuck is how long a stopping node says that it is not ready but still
	// answers. It outlasts a report to the relays, a client's five seconds between
	// asking them, and a reconnection: the copy to turn to may have only just started.
	lameDuck = 8 * time.Second
	// drainTimeout is how long the calls in flight then have to finish.
	drainTimeout = 2 * time.Second
)

var errStopping = errors.New("stopping")

// Service is a node's LookupService. In order: make it with [New], open a port with its
// ServerOptions, Register it there, Open it once the node has its copies, and Drain it before stopping.
type Service struct {
	freshetv1.UnimplementedLookupServiceServer
	shard      partition.Shard
	waiting    func() error
	controller *admission.Controller

	// These are set by Register.
	name    string
	port    *port.Port
	metrics metrics

	// rows is nil until Open.
	rows     atomic.Pointer[shardRows]
	stopping atomic.Bool
}

// New returns a service for a shard. Until it is opened it refuses, for the reason that waiting gives.
func New(shard partition.Shard, waiting func() error) *Service {
	return &Service{shard: shard, waiting: waiting, controller: newAdmissionController()}
}

// Register puts the service on a port, and has it answer the port's health checks. Answers carry the node's name.
func (s *Service) Register(listener *port.Port, name string) {
	s.name, s.port, s.metrics = name, listener, newMetrics(listener.Metrics, s.controller)
	listener.Ready, listener.Enter = s.Ready, s.admit
	listener.Direct = s.answerDirectly
	freshetv1.RegisterLookupServiceServer(listener.GRPC, s)
}

// Source is where a service reads.
type Source struct {
	// Node must hold every partition of the shard, for as long as the service runs.
	Node *regional.Node
	// Pacer is told of each lookup, so that the node's other work can make way.
	Pacer *background.Pacer
}

// shardRows is the rows that a service answers from.
type shardRows struct {
	Source
	*serving.Shard
	batches sync.Pool
}

// Open lets the service answer, whenever the copies are ready.
func (s *Service) Open(source Source) {
	rows := &shardRows{Source: source, Shard: source.Node.Replica.Shard(s.shard)}
	rows.batches.New = func() any {
		reader, counter := rows.NewReader()
		return &batch{reader: reader, counter: counter}
	}
	s.rows.Store(rows)
}

// Ready returns why the node should get no lookups, or nil.
func (s *Service) Ready() error {
	rows := s.rows.Load()
	switch {
	case s.stopping.Load():
		return errStopping
	case rows == nil:
		return s.waiting()
	}
	return rows.Node.Ready()
}

// Drain gives clients time to turn to other copies, and then ends the port's calls.
// The node must keep its feeds running until Drain returns.
func (s *Service) Drain(log *slog.Logger) {
	wasReady := s.Ready() == nil
	s.stopping.Store(true)
	log.Info("draining")
	if wasReady {
		time.Sleep(lameDuck)
	}
	s.port.StopDirect()
	defer time.AfterFunc(drainTimeout, s.port.GRPC.Stop).Stop()
	s.port.GRPC.GracefulStop()
}

// DescribeAsHost turns a description of the cluster into a host's, which lists only itself among the hosts.
func (s *Service) DescribeAsHost(description *freshetv1.DescribeResponse, address string) {
	self := &freshetv1.Host{
		Name: s.name, Address: address, Ready: true, Software: software.Version(),
		ShardIndex: uint32(s.shard.Index), ShardCount: uint32(s.shard.Count),
	}
	if err := s.Ready(); err != nil {
		self.Ready, self.Reason = false, err.Error()
	}
	description.Node, description.Role, description.Hosts = s.name, freshetv1.Role_ROLE_HOST, []*freshetv1.Host{self}
}
