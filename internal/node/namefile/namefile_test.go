package namefile

import (
	"net/netip"
	"reflect"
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
