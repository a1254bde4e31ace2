package port

import (
	"testing"

	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestOnlyCallsThatListTablesMayBeLarge(t *testing.T) {
	for method, want := range map[string]int64{
		freshetv1.ReleaseService_RecordLoad_FullMethodName:                      tablesRequest,
		freshetv1.TableService_PrepareImport_FullMethodName:                     tablesRequest,
		freshetv1.DirectoryService_Describe_FullMethodName:                      ordinaryRequest,
		grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName: ordinaryRequest,
	} {
		if got := requestLimit(method); got != want {
			t.Errorf("%s may have %d bytes, want %d", method, got, want)
		}
	}
}
