package client

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// These calls are for operators; see docs/releases.md. Each may be made again after any failure. [Status] lists the releases.

// CreateRelease adds a release with empty tables.
func (o *Origin) CreateRelease(ctx context.Context, request *freshetv1.CreateReleaseRequest) (*freshetv1.CreateReleaseResponse, error) {
	return callReleases(ctx, o, freshetv1.ReleaseServiceClient.CreateRelease, request)
}

// CompleteRelease says that all of a release's rows have been published.
func (o *Origin) CompleteRelease(ctx context.Context, request *freshetv1.CompleteReleaseRequest) error {
	_, err := callReleases(ctx, o, freshetv1.ReleaseServiceClient.CompleteRelease, request)
	return err
}

// PromoteRelease makes a release live.
func (o *Origin) PromoteRelease(ctx context.Context, request *freshetv1.PromoteReleaseRequest) (*freshetv1.PromoteReleaseResponse, error) {
	return callReleases(ctx, o, freshetv1.ReleaseServiceClient.PromoteRelease, request)
}

// RetireRelease ends a release, and deletes its rows for good.
func (o *Origin) RetireRelease(ctx context.Context, request *freshetv1.RetireReleaseRequest) error {
	_, err := callReleases(ctx, o, freshetv1.ReleaseServiceClient.RetireRelease, request)
	if err != nil {
		return err
	}
	if err := o.dropInEveryGroup(ctx, &freshetv1.DropRequest{Release: request.Name}); err != nil {
		return fmt.Errorf("release %s has ended, but still holds rows: retire it again: %w", request.Name, err)
	}
	_, err = callReleases(ctx, o, freshetv1.ReleaseServiceClient.RetireRelease, &freshetv1.RetireReleaseRequest{Name: request.Name, Dropped: true})
	return err
}

// Releases returns the cluster's releases, as last heard. There are none until one is created.
func (o *Origin) Releases() []*freshetv1.Release { return o.description.Load().Releases }

// ConfirmedReleases is Releases as the origin has them now. Like Read, it waits through a change of leader.
func (o *Origin) ConfirmedReleases(ctx context.Context) ([]*freshetv1.Release, error) {
	listed, err := leader.Ask(ctx, o.leaders, 0, freshetv1.TableServiceClient.ListTables, &freshetv1.ListTablesRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the releases: %w", err)
	}
	return listed.Releases, nil
}

func callReleases[Request, Response any](
	ctx context.Context, o *Origin,
	call func(freshetv1.ReleaseServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (*Response, error) {
	return leader.AskReleases(ctx, o.leaders, 0, call, request)
}
