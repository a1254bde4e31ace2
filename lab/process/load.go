package process

import (
	"time"

	"github.com/prometheus/procfs"
)

// Load is what a whole machine has done since it started. It is zero where there is no /proc.
type Load struct {
	// Busy and Idle add up to the time of all its cores. Stolen is the part of Busy
	// for which a virtual machine had work, and its host gave it no core.
	Busy, Idle, Stolen time.Duration
	// Received and Sent are the bytes of its busiest network device but loopback. A sum would count bonds and tunnels twice.
	Received, Sent int64
}

// MachineLoad reads this machine's counters.
func MachineLoad() (load Load) {
	machine, err := procfs.NewDefaultFS()
	if err != nil {
		return load
	}
	if stat, err := machine.Stat(); err == nil {
		cpu := stat.CPUTotal
		load.Busy = seconds(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal)
		load.Idle = seconds(cpu.Idle + cpu.Iowait)
		load.Stolen = seconds(cpu.Steal)
	}
	devices, _ := machine.NetDev()
	for name, device := range devices {
		if name != "lo" {
			load.Received = max(load.Received, int64(device.RxBytes))
			load.Sent = max(load.Sent, int64(device.TxBytes))
		}
	}
	return load
}

// Since returns what the machine did after an earlier reading.
func (l Load) Since(earlier Load) Load {
	return Load{
		Busy: l.Busy - earlier.Busy, Idle: l.Idle - earlier.Idle, Stolen: l.Stolen - earlier.Stolen,
		Received: l.Received - earlier.Received, Sent: l.Sent - earlier.Sent,
	}
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }
