package port

import (
	"slices"

	"github.com/larkfeed/freshet/internal/network/trust"
)

// anyone is the role of a caller without a certificate. Where it is listed, all roles may call.
const anyone trust.Role = ""

type roles = []trust.Role

var (
	members    = slices.Concat(trust.Nodes, trust.Clients)
	origins    = roles{trust.Origin}
	operators  = roles{trust.Operator}
	watchers   = roles{trust.Monitor, trust.Operator}
	readers    = roles{trust.Reader, trust.Trainer, trust.Operator}
	publishers = roles{trust.Trainer, trust.Operator}
	// An origin node passes publishes and reads on to their leaders.
	forwarders = roles{trust.Trainer, trust.Operator, trust.Origin}
)

// access says who may call each gRPC method and each HTTP pattern. What it does
// not list is refused, even without TLS. Feeds are for nodes: see package link.
var access = map[string]roles{
	"GET /livez":         {anyone},
	"GET /readyz":        {anyone},
	"GET /metrics":       watchers,
	profiles:             operators,
	"GET /raft/messages": origins,
	"GET /raft/snapshot": origins,

	"/freshet.v1.DirectoryService/Describe": members,

	"/freshet.v1.LookupService/Lookup":     readers,
	"/freshet.v1.LookupService/LookupMany": readers,
	"/freshet.v1.LookupService/Scan":       readers,

	"/freshet.v1.PublishService/OpenWriter":     publishers,
	"/freshet.v1.PublishService/Publish":        publishers,
	"/freshet.v1.PublishService/Read":           forwarders,
	"/freshet.v1.PublishService/PublishToGroup": forwarders,
	"/freshet.v1.PublishService/PublishToNode":  forwarders,
	"/freshet.v1.PublishService/WatchLeaders":   slices.Concat(forwarders, roles{trust.Monitor}),

	"/freshet.v1.BulkService/Reserve":         forwarders,
	"/freshet.v1.ReleaseService/RecordLoad":   forwarders,
	"/freshet.v1.ReleaseService/ListReceipts": forwarders,
	"/freshet.v1.ReleaseService/FindTerm":     origins,
	"/freshet.v1.ReleaseService/RecordRescue": origins,

	"/freshet.v1.WriterService/ReportMirror":  publishers,
	"/freshet.v1.ReleaseService/RecordProofs": publishers,

	"/freshet.v1.ReleaseService/CreateRelease":   operators,
	"/freshet.v1.ReleaseService/CompleteRelease": operators,
	"/freshet.v1.ReleaseService/PromoteRelease":  operators,
	"/freshet.v1.ReleaseService/RetireRelease":   operators,

	"/freshet.v1.RollbackService/PlanRollback":  publishers,
	"/freshet.v1.RollbackService/BeginRollback": operators,
	"/freshet.v1.RollbackService/GetRollback":   slices.Concat(watchers, origins),
	"/freshet.v1.RollbackService/ResumeWriters": operators,
	"/freshet.v1.RollbackService/ReadHistory":   forwarders,
	"/freshet.v1.RollbackService/RollBackGroup": origins,

	"/freshet.v1.TableService/List":           publishers,
	"/freshet.v1.TableService/ListTables":     publishers,
	"/freshet.v1.TableService/Drop":           operators,
	"/freshet.v1.TableService/Expire":         operators,
	"/freshet.v1.TableService/Rescue":         operators,
	"/freshet.v1.TableService/NoteComparison": publishers,
	"/freshet.v1.TableService/PrepareImport":  publishers,
	"/freshet.v1.TableService/Reopen":         operators,
	"/freshet.v1.TableService/Explain":        watchers,

	"/freshet.v1.OperatorService/Status":       watchers,
	"/freshet.v1.OperatorService/Verify":       operators,
	"/freshet.v1.MembershipService/Init":       operators,
	"/freshet.v1.MembershipService/Resume":     operators,
	"/freshet.v1.MembershipService/Move":       operators,
	"/freshet.v1.MembershipService/Replace":    operators,
	"/freshet.v1.MembershipService/AcceptLoss": operators,
	"/freshet.v1.MembershipService/Override":   operators,

	"/freshet.v1.MembershipService/PlanOverride": operators,

	"/freshet.report.v1.CatalogService/Catalog":   origins,
	"/freshet.report.v1.TrainingService/Training": origins,
	"/freshet.report.v1.TimeService/ReadTime":     origins,
	"/freshet.report.v1.PoolService/Borrow":       origins,

	"/freshet.report.v1.ReportService/Report": origins,
	"/freshet.report.v1.ReportService/Audit":  origins,

	"/freshet.report.v1.AnnouncementService/Announce": {trust.Relay},

	"/grpc.health.v1.Health/Check":                                   members,
	"/grpc.health.v1.Health/List":                                    members,
	"/grpc.health.v1.Health/Watch":                                   members,
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      members,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": members,
}
