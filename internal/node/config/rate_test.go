package config

import (
	"strings"
	"testing"
)

func TestARateMeansWhatWasTyped(t *testing.T) {
	for text, want := range map[string]Rate{
		"100Mbps": 100e6, "100mbps": 100e6, "100 mbps": 100e6, " 100 Mbit/s ": 100e6, "100Mb/s": 100e6, "100mbits/s": 100e6, "100 MBit/s": 100e6,
		"10Gbps": 10e9, "10gbps": 10e9, ".5Gbps": 500e6, "500kbps": 500e3, "500Kbps": 500e3, "1.5tbps": 1.5e12, "800000bps": 800e3,
	} {
		if got, err := ParseRate(text); err != nil || got != want {
			t.Errorf("%q is read as %v (%v), want %v", text, got, err, want)
		}
	}
}

func TestARateThatCouldMeanSomethingElseIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"100MBps": "means bytes", "100MB/s": "means bytes", "100MBPS": "means bytes",
		"100": "not a rate", "100M": "not a rate", "1,5Gbps": "not a rate", "1Gibps": "not a rate", "5ubps": "not a rate", "1pbps": "not a rate",
		"-1Gbps": "not a rate", "0Mbps": "out of range", // an import would take either for no limit
	} {
		if got, err := ParseRate(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is read as %v (%v), want an error that says %q", text, got, err, cause)
		}
	}
}
