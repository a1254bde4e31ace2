package partition

import (
	"encoding/json"
	"maps"
	"testing"
)

// Data folders hold JSON whose keys are bare partition numbers.
func TestAKeyOfTheBaseModelIsItsPartitionsNumber(t *testing.T) {
	const stored = `{"12":1,"7":2,"7 of model ads":3}`
	byCopy := map[CopyID]int{BaseModel.Copy(12): 1, BaseModel.Copy(7): 2, Model("ads").Copy(7): 3}
	written, err := json.Marshal(byCopy)
	if err != nil || string(written) != stored {
		t.Errorf("wrote %s, want %s: %v", written, stored, err)
	}
	var read map[CopyID]int
	err = json.Unmarshal([]byte(stored), &read)
	if err != nil || !maps.Equal(read, byCopy) {
		t.Errorf("read %v, want %v: %v", read, byCopy, err)
	}
	for _, text := range []string{"", "-1", "4294967296", "7 of model ", "x of model ads"} {
		if new(CopyID).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken for a copy", text)
		}
	}
}
