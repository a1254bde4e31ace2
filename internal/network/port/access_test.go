package port

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/larkfeed/freshet/api/freshet/v1"
	_ "github.com/larkfeed/freshet/internal/node/status/report"
)

func TestEveryMethodIsInTheTableOfAccess(t *testing.T) {
	methods := map[string]bool{}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				methods[fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())] = true
			}
		}
	}
	for method := range methods {
		if strings.HasPrefix(method, "/freshet.") && access[method] == nil {
			t.Errorf("nobody may call %s: add it to access.go", method)
		}
	}
	for call := range access {
		if strings.HasPrefix(call, "/") && !methods[call] {
			t.Errorf("access.go lists %s, which is no method", call)
		}
	}
}

func TestWithoutTLSProfilesStayOnTheMachineAndUnlistedPathsAreRefused(t *testing.T) {
	p, err := Listen("127.0.0.1:0", Security{Insecure: true})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	p.HTTP.HandleFunc("GET /unlisted", serveLive)
	for _, c := range []struct {
		from, path string
		code       int
	}{
		{"127.0.0.1:1", "/debug/pprof/heap", http.StatusOK},
		{"192.0.2.1:1", "/debug/pprof/heap", http.StatusForbidden},
		{"192.0.2.1:1", "/metrics", http.StatusOK},
		{"127.0.0.1:1", "/unlisted", http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodGet, c.path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		if p.serveHTTP(response, request); response.Code != c.code {
			t.Errorf("%+v: got %d", c, response.Code)
		}
	}
}
