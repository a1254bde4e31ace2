package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestTheBaseModelTakesNoBytes(t *testing.T) {
	var message Message
	message.SetCopyID(partition.BaseModel.Copy(7))
	onlyPartition := []byte{1 << 3, 7}
	encoded, err := proto.Marshal(&message)
	if err != nil || !bytes.Equal(encoded, onlyPartition) {
		t.Fatalf("got %x, want %x: %v", encoded, onlyPartition, err)
	}
}
