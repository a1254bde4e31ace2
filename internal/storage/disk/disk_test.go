package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func read(folder FS, name string) string {
	file, err := folder.Open(name)
	if err != nil {
		return "(missing)"
	}
	defer file.Close()
	return string(must(io.ReadAll(file)))
}

func replace(folder FS, name, text string) error {
	return Replace(folder, name, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
}

func TestBothFoldersKeepTheInterface(t *testing.T) {
	for _, folder := range []FS{NewMemory(), must(OS(filepath.Join(t.TempDir(), "not", "yet")))} {
		file := must(folder.Create("a"))
		must(file.Write([]byte("hello")))
		must(file.WriteAt([]byte("!?"), 6))
		check(file.Truncate(7))
		if n, err := file.ReadAt(make([]byte, 4), 5); n != 2 || err != io.EOF || must(file.Size()) != 7 {
			t.Errorf("%v: a read across the end gave %d, %v", folder, n, err)
		}
		check(file.Close())
		check(replace(folder, "b", "old"))
		check(replace(folder, "c", "old"))
		check(folder.Rename("a", "b"))
		check(must(folder.Create("c")).Close())
		if b, c := read(folder, "b"), read(folder, "c"); b != "hello\x00!" || c != "" {
			t.Errorf("%v: b holds %q and c %q", folder, b, c)
		}
		check(folder.Remove("c"))
		if _, err := folder.Open("a"); !errors.Is(err, fs.ErrNotExist) || !slices.Equal(must(folder.List()), []string{"b"}) {
			t.Errorf("%v: holds %v, and opening a gives %v", folder, must(folder.List()), err)
		}
		lock := must(folder.Lock())
		if _, err := folder.Lock(); !errors.Is(err, ErrLocked) {
			t.Errorf("%v: a second lock gave %v", folder, err)
		}
		check(lock.Close())
		check(must(folder.Lock()).Close())
	}
}

func TestACrashKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	folder, random := NewMemory(), rand.New(rand.NewPCG(1, 1))
	check(replace(folder, "log", "synced"))
	must(must(folder.Open("log")).WriteAt(bytes.Repeat([]byte("x"), 4*sector), 6))
	check(must(folder.Create("unlisted")).Sync())
	seen := map[string]bool{}
	for range 200 {
		crashed := folder.Crash(random)
		log := read(crashed, "log")
		if !strings.HasPrefix(log, "synced") {
			t.Fatalf("synced bytes became %q", log)
		}
		seen["lost tail"] = seen["lost tail"] || log == "synced"
		seen["whole tail"] = seen["whole tail"] || log == read(folder, "log")
		seen["hole"] = seen["hole"] || strings.Contains(log, "\x00x")
		seen["lost name"] = seen["lost name"] || read(crashed, "unlisted") != ""
	}
	for outcome, happened := range seen {
		if !happened {
			t.Errorf("no crash gave a %s", outcome)
		}
	}
}

func TestAFailedSyncIsNotMadeGoodByTheNext(t *testing.T) {
	folder := NewMemory()
	check(replace(folder, "log", "old"))
	file := must(folder.Open("log"))
	must(file.Write([]byte("new")))
	folder.Inject(func(Operation, string) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("sync gave %v", err)
	}
	folder.Inject(nil)
	check(file.Sync())
	if before, after := read(folder, "log"), read(folder.Crash(rand.New(rand.NewPCG(1, 1))), "log"); before != "new" || after != "old" {
		t.Errorf("%q before the crash and %q after", before, after)
	}
}

func TestAFullDiskKeepsTheOldFile(t *testing.T) {
	folder := NewMemory()
	folder.SetCapacity(5)
	check(replace(folder, "a", "old"))
	backup := folder.Clone()
	if err := replace(folder, "a", "new"); !errors.Is(err, syscall.ENOSPC) || read(folder, "a") != "old" {
		t.Fatalf("got %v and %q", err, read(folder, "a"))
	}
	check(replace(folder, "a", "ok"))
	if read(backup, "a") != "old" {
		t.Error("a clone followed its original")
	}
}

var owner = Identity{Cluster: "prod", Role: "relay", Node: "eu-1", Partitions: 24, Groups: 6}

func acquire(folder FS) io.Closer {
	lock, _, err := Acquire(folder, owner)
	check(err)
	return lock
}

func TestAcquireRefusesAnotherNodesFolder(t *testing.T) {
	folder := NewMemory()
	check(acquire(folder).Close())
	for want, change := range map[string]func(*Identity){
		`cluster "prod", not "test"`:     func(i *Identity) { i.Cluster = "test" },
		`relay "eu-1", not relay "eu-2"`: func(i *Identity) { i.Node = "eu-2" },
		`relay "eu-1", not host "eu-1"`:  func(i *Identity) { i.Role = "host" },
		"24 partitions in 6 groups":      func(i *Identity) { i.Partitions = 48 },
	} {
		other := owner
		change(&other)
		if _, _, err := Acquire(folder, other); !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	check(acquire(folder).Close())
	check(Replace(folder, IdentityFile, signature{Format: format + 1, Identity: owner}.writeTo))
	if err := Sign(folder, owner); !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("a later format gave %v", err)
	}
}

func TestEveryFlippedBitOfAnIdentityIsDamage(t *testing.T) {
	folder := NewMemory()
	check(Sign(folder, owner))
	for bit := range 8 * uint64(len(read(folder, IdentityFile))) {
		damaged := folder.Clone()
		damaged.FlipBit(IdentityFile, bit)
		if err := Sign(damaged, owner); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

func FuzzSign(f *testing.F) {
	f.Add(`{"format":1,"cluster":"prod","role":"relay","node":"eu-1","partitions":24,"groups":6}`)
	f.Fuzz(func(t *testing.T, line string) {
		folder := NewMemory()
		check(replace(folder, IdentityFile, string(withChecksum([]byte(line)))))
		if err := Sign(folder, owner); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrForeign) {
			t.Fatal(err)
		}
	})
}
