package timeline

import (
	"cmp"
	"math"
	"math/bits"
	"net"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/larkfeed/freshet/lab/process"
)

// identify tells machines apart by name and addresses, so that the slices of one can be added up.
func identify() (machine, processor string, cores int) {
	machine, _ = os.Hostname()
	addresses, _ := net.InterfaceAddrs()
	for _, address := range addresses {
		if network, is := address.(*net.IPNet); is && network.IP.IsGlobalUnicast() {
			machine += "/" + network.IP.String()
		}
	}
	described, _ := os.ReadFile("/proc/cpuinfo")
	for line := range strings.Lines(string(described)) {
		switch key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) {
		case "processor":
			cores++
		case "model name":
			processor = strings.TrimSpace(value)
		}
	}
	return machine, processor, cmp.Or(cores, runtime.NumCPU())
}

func milliseconds(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

// readMachine is the Source for the whole machine, and for the lab's own process. What the kernel does not have is left out.
func readMachine(into Values, detail bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		into["cpu.idle"], into["cpu.stolen"] = milliseconds(cpu.Idle), milliseconds(cpu.Steal)
		if detail {
			into["cpu.user"], into["cpu.system"] = milliseconds(cpu.User+cpu.Nice), milliseconds(cpu.System)
			into["cpu.interrupts"], into["cpu.iowait"] = milliseconds(cpu.IRQ+cpu.SoftIRQ), milliseconds(cpu.Iowait)
		}
	}
	if !detail {
		return
	}
	readProcess(into, "lab", os.Getpid())
	load := process.MachineLoad()
	into["net.in"], into["net.out"] = load.Received>>10, load.Sent>>10
	if self, err := proc.Self(); err == nil {
		if counts, err := self.Snmp(); err == nil && counts.RetransSegs != nil && counts.OutSegs != nil {
			into["net.segments"], into["net.resent_segments"] = int64(*counts.OutSegs), int64(*counts.RetransSegs)
			if dropped := counts.Udp.RcvbufErrors; dropped != nil { // as by a tunnel
				into["net.dropped_datagrams"] = int64(*dropped)
			}
		}
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			into["pressure."+resource] = int64(pressure.Some.Total / 1000)
		}
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailable != nil {
		into["memory.available"] = int64(*memory.MemAvailable) &^ 1023
	}
	readDisks(into)
	into["probe_us"] = probe().Microseconds()
}

// readDisks takes the busiest device, since a sum would count partitions and loop devices twice.
func readDisks(into Values) {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return
	}
	all, _ := devices.ProcDiskstats()
	for _, disk := range all {
		if !strings.HasPrefix(disk.DeviceName, "ram") {
			into["disk.busy"] = max(into["disk.busy"], int64(disk.IOsTotalTicks))
			into["disk.written"] = max(into["disk.written"], int64(disk.WriteSectors/2))
		}
	}
}

// Process is the Source for a server, whose id is zero while it is down.
func Process(id func() int) Source {
	return func(into Values, detail bool) {
		if pid := id(); detail && pid != 0 {
			readProcess(into, "node", pid)
		}
	}
}

func readProcess(into Values, prefix string, pid int) {
	const tick = 10 // milliseconds
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		into[prefix+".user"], into[prefix+".system"] = int64(stat.UTime)*tick, int64(stat.STime)*tick
		into[prefix+".resident"] = int64(stat.ResidentMemory()>>10) &^ 1023
	}
	threads, _ := procfs.AllThreads(pid)
	var queued uint64
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			queued += times.WaitingNanoseconds
		}
	}
	into[prefix+".queued"] = time.Duration(queued).Milliseconds()
}

// probe times a fixed piece of arithmetic, which tells a slower processor from one that has more to do. The best of three was not interrupted.
func probe() time.Duration {
	best := time.Hour
	for range 3 {
		began := time.Now()
		a, b, c, d := uint64(began.UnixNano()), uint64(2), uint64(3), uint64(4)
		for i := range uint64(100_000) {
			a, b, c, d = bits.RotateLeft64(a+i, 7)^b, bits.RotateLeft64(b^i, 9)+c, bits.RotateLeft64(c+i, 13)^d, bits.RotateLeft64(d^i, 17)+a
		}
		runtime.KeepAlive(a + b + c + d)
		best = min(best, time.Since(began))
	}
	return best
}
