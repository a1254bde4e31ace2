package client

import (
	"fmt"
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A cluster's further models have tables named like "items@ads"; see docs/releases.md.

// InModel is like Live for any model. That of the tables at the top of the configuration is "base".
func (r *Reader) InModel(name string) (*Reader, error) {
	known := r.routes.Load().releases
	if models := modelsAmong(known.all); !slices.Contains(models, name) {
		r.doubtRoutes()
		return nil, fmt.Errorf("the region knows no model %q: use one of %q, or add it to the configuration", name, models)
	}
	return r.liveInPlaceOf(name), nil
}

// Model returns the model that the reader's release belongs to.
func (r *Reader) Model() string { return modelOf(r.routes.Load().releases.all, r.release) }

// Models lists the cluster's models, as last heard.
func (o *Origin) Models() []string { return modelsAmong(o.Releases()) }

// ModelOf returns the model that a release belongs to.
func (o *Origin) ModelOf(release string) string { return modelOf(o.Releases(), release) }

// liveInPlaceOf returns the live release of the model that some release belongs to.
// An unknown one stands for itself, so that its lookups fail, and do not go to another model.
func (r releases) liveInPlaceOf(name string) string {
	own := releaseNamed(r.all, name)
	if own == nil && name != catalog.BaseRelease {
		return name
	}
	for _, release := range r.all {
		if release.Model == own.GetModel() && slices.Contains(release.LiveIn, r.region) {
			return release.Name
		}
	}
	return name
}

func releaseNamed(all []*freshetv1.Release, name string) *freshetv1.Release {
	for _, release := range all {
		if release.Name == name {
			return release
		}
	}
	return nil
}

func modelOf(all []*freshetv1.Release, release string) string {
	return partition.Model(releaseNamed(all, release).GetModel()).String()
}

func modelsAmong(all []*freshetv1.Release) []string {
	models := []string{partition.BaseModel.String()}
	for _, release := range all {
		if release.Name == release.Model {
			models = append(models, release.Model)
		}
	}
	return models
}

// refusingHosts lists, by model, the hosts that are ready only for others.
// Any host can list another's address, so one listing that serves a model outweighs those that do not.
func (d *discovery) refusingHosts(relays []*freshetv1.DescribeResponse) map[string]map[*server]bool {
	models := modelsAmong(d.releases.all)
	if len(models) == 1 {
		return nil
	}
	byModel := map[string]map[*server]bool{}
	for _, model := range models {
		refuses := map[*server]bool{}
		for _, relay := range relays {
			for _, listing := range relay.Hosts {
				host := d.servers[listing.Address]
				soFar, listed := refuses[host]
				if listing.Ready && (soFar || !listed) {
					refuses[host] = slices.Contains(listing.UnreadyModels, model)
				}
			}
		}
		byModel[model] = refuses
	}
	return byModel
}

func (view *routes) refusingHosts(rows results) map[*server]bool {
	if view.refusing == nil || len(rows) == 0 {
		return nil
	}
	return view.refusing[modelOf(view.releases.all, rows[0].Table.Release())]
}
