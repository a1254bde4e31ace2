package port

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// healthEvery is how soon those who watch gRPC health hear of a change.
const healthEvery = 100 * time.Millisecond

func serveLive(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "live") }

func (p *Port) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := p.Ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ready")
}

// currentHealth answers a check from the node's state now. The last published
// state will not do: a node that wakes from a long pause was ready when it fell asleep.
type currentHealth struct {
	*health.Server
	port *Port
}

func (h currentHealth) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if _, err := h.Server.Check(ctx, request); err != nil {
		return nil, err // an unknown service
	}
	return &grpc_health_v1.HealthCheckResponse{Status: h.port.servingStatus()}, nil
}

func (h currentHealth) List(ctx context.Context, request *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	h.port.publishHealth()
	return h.Server.List(ctx, request)
}

// Watch has the state published for as long as it lasts.
func (h currentHealth) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if _, err := h.Server.Check(stream.Context(), request); err != nil {
		// The library would remember the unknown name for good. The protocol wants this answer, and the call left open.
		err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN})
		if err == nil {
			<-stream.Context().Done()
		}
		return err
	}
	h.port.healthWatchers.Add(1)
	defer h.port.healthWatchers.Add(-1)
	select {
	case h.port.healthWatched <- struct{}{}:
	default:
	}
	h.port.publishHealth()
	return h.Server.Watch(request, stream)
}

// keepHealthPublished serves all who watch health, until ctx ends. A node that nobody watches does not wake for it.
func (p *Port) keepHealthPublished(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.healthWatched:
		}
		for p.healthWatchers.Load() > 0 && clock.Sleep(ctx, healthEvery) {
			p.publishHealth()
		}
	}
}

func (p *Port) servingStatus() grpc_health_v1.HealthCheckResponse_ServingStatus {
	if p.Ready() != nil {
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_SERVING
}

// publishHealth gives the node as a whole, and each of its services, the same status.
func (p *Port) publishHealth() {
	p.publishing.Lock()
	defer p.publishing.Unlock()
	status := p.servingStatus()
	if status == p.published {
		return // to set it again would wake every watcher
	}
	p.published = status
	p.health.SetServingStatus("", status)
	for service := range p.GRPC.GetServiceInfo() {
		p.health.SetServingStatus(service, status)
	}
}
