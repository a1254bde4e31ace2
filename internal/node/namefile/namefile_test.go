package namefile

import (
	"net"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestOnlyTheMachineThatSavedTheAnswersReadsThem(t *testing.T) {
	folder, err := disk.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	answers := reach.Answers{"origin-0": {netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("fd00::1")}}
	if err := write(folder, thisMachine(), answers); err != nil {
		t.Fatal(err)
	}
	if got := read(folder, thisMachine()); !reflect.DeepEqual(got, answers) {
		t.Errorf("the same machine read %v", got)
	}
	if got := read(folder, "drill[10.9.0.1]"); got != nil {
		t.Errorf("another machine read %v", got)
	}
}

func TestAMachineIsKnownByItsNameAndItsAddresses(t *testing.T) {
	name, err := os.Hostname()
	if err != nil {
		t.Fatal(err)
	}
	assigned, err := net.InterfaceAddrs()
	if err != nil {
		t.Fatal(err)
	}
	parts := []string{name}
	for _, address := range assigned {
		if ip := netip.MustParsePrefix(address.String()).Addr(); ip.IsGlobalUnicast() {
			parts = append(parts, ip.String())
		}
	}
	for _, part := range parts {
		if !strings.Contains(thisMachine(), part) {
			t.Errorf("%q lacks %q", thisMachine(), part)
		}
	}
}
