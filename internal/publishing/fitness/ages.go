package fitness

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"
)

// Ages has, by region, an age for each group. One that is not known is negative.
//
// Every node sends them to every other each second, and as JSON's numbers they would be most of a report.
// So a region's travel as one string of varints, in whole milliseconds.
type Ages map[string][]time.Duration

// MarshalJSON implements [json.Marshaler].
func (a Ages) MarshalJSON() ([]byte, error) {
	packed := make(map[string][]byte, len(a))
	for region, ages := range a {
		bytes := make([]byte, 0, 2*len(ages))
		for _, age := range ages {
			milliseconds := age.Milliseconds()
			if age < 0 {
				milliseconds = -1
			}
			bytes = binary.AppendVarint(bytes, milliseconds)
		}
		packed[region] = bytes
	}
	return json.Marshal(packed)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (a *Ages) UnmarshalJSON(text []byte) error {
	var packed map[string][]byte
	if err := json.Unmarshal(text, &packed); err != nil {
		return err
	}
	*a = make(Ages, len(packed))
	for region, bytes := range packed {
		ages := make([]time.Duration, 0, len(bytes)/2)
		for len(bytes) > 0 {
			milliseconds, size := binary.Varint(bytes)
			if size <= 0 {
				return errors.New("an age is cut short, or too large")
			}
			ages, bytes = append(ages, time.Duration(milliseconds)*time.Millisecond), bytes[size:]
		}
		(*a)[region] = ages
	}
	return nil
}
