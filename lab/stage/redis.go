package stage

import (
	"context"

	"github.com/larkfeed/freshet/lab/redis"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/traffic"
)

func (s *stage) startRedis(ctx context.Context, options traffic.Options) error {
	s.Shaper, s.NoBound = 1, true
	s.note("Redis has no budget, bound or versions. The shaper kept the budget for it, and only its values were checked")
	s.note("Redis wrote nothing to disk, and its replication buffer had no limit")
	primary, err := s.startRedisServer(ctx, scenario.Origin, scenario.TrainingSite, nil)
	if err != nil {
		return err
	}
	options.Unversioned = true
	options.Connect = func(context.Context, string) (traffic.Client, error) {
		return s.calls.Watch(traffic.ExactClient{Publisher: primary, Tables: options.Workload.Tables}), nil
	}
	s.traffic, err = traffic.New(options)
	if err != nil {
		return err
	}
	s.origin = primary
	for _, region := range s.RegionNames() {
		replica, err := s.startRedisServer(ctx, scenario.Host, region, primary)
		if err != nil {
			return err
		}
		s.traffic.AddRegion(region, replica)
		s.traffic.AddHost(region, redisName(region), replica)
	}
	return nil
}

func redisName(site string) string { return site + "-redis" }

func (s *stage) startRedisServer(ctx context.Context, role scenario.Role, site string, primary *redis.Server) (*redis.Server, error) {
	machine, err := s.network.AddMachine(site)
	if err != nil {
		return nil, err
	}
	return dial(ctx, s, func(ctx context.Context) (*redis.Server, error) {
		server, err := redis.Start(ctx, redis.Options{
			Name: redisName(site), Program: s.options.RedisServer, Scratch: s.scratch, Logs: s.logs(),
			Machine: machine, Client: s.clients[site], Primary: primary,
			Died: func(err error) { s.died(redisName(site), err) },
		})
		if err == nil {
			s.servers[role] = append(s.servers[role], server.Process)
		}
		return server, err
	})
}
