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

// Watch has the state published for as long as it lasts. A node that nobody watches does not wake for it.
func (h currentHealth) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	h.port.publishHealth()
	go func() {
		for range clock.Ticks(stream.Context(), healthEvery) {
			h.port.publishHealth()
		}
	}()
	return h.Server.Watch(request, stream)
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
	p.health.SetServingStatus("", status)
	for service := range p.GRPC.GetServiceInfo() {
		p.health.SetServingStatus(service, status)
	}
}
