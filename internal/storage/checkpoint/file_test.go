package checkpoint

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writing(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

func folderWith(t testing.TB, data []byte) *disk.Memory {
	folder := disk.NewMemory()
	if err := Write(folder, "file", "label", writing(data)); err != nil {
		t.Fatal(err)
	}
	return folder
}

func readAll(folder disk.FS, label string) (data []byte, err error) {
	err = Read(folder, "file", label, func(r io.Reader) error {
		data, err = io.ReadAll(r)
		return err
	})
	return data, err
}

func rawBytes(folder disk.FS) []byte {
	file, _ := folder.Open("file")
	raw, _ := io.ReadAll(file)
	return raw
}

func readRaw(raw []byte) ([]byte, error) {
	folder := disk.NewMemory()
	if err := disk.Replace(folder, "file", writing(raw)); err != nil {
		return nil, err
	}
	return readAll(folder, "label")
}

func TestFilesOfAnySizeComeBack(t *testing.T) {
	const first = writtenPayload - len(header)
	for _, size := range []int{0, 1, first - 1, first, first + writtenPayload, first + writtenPayload + 1} {
		want := noise(1, size)
		folder := folderWith(t, want)
		if got, err := readAll(folder, "label"); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d bytes came back as %d, %v", size, len(got), err)
		}
		if got, err := readAll(folder, "another"); !errors.Is(err, disk.ErrDamaged) || len(got) > 0 {
			t.Errorf("under another label: %d bytes, %v", len(got), err)
		}
	}
}

func TestDamageIsNeverHandedOut(t *testing.T) {
	expectDamage := func(raw, written []byte) {
		t.Helper()
		if got, err := readRaw(raw); !errors.Is(err, disk.ErrDamaged) || !bytes.HasPrefix(written, got) {
			t.Fatalf("read %d bytes, then %v", len(got), err)
		}
	}
	small := noise(1, 40)
	raw := rawBytes(folderWith(t, small))
	for bit := range 8 * len(raw) {
		flipped := bytes.Clone(raw)
		flipped[bit/8] ^= 1 << (bit % 8)
		expectDamage(flipped, small)
		expectDamage(raw[:bit/8], small)
	}
	expectDamage(append(raw, 0), small)

	large := noise(1, 2*writtenPayload)
	raw, other := rawBytes(folderWith(t, large)), rawBytes(folderWith(t, noise(2, 2*writtenPayload)))
	second := writtenChunk
	expectDamage(raw[:second], large)
	expectDamage(append(raw[:second:second], other[second:]...), large)
}

func TestACrashOrErrorAtEveryStepLeavesAWholeFile(t *testing.T) {
	older, newer := noise(1, 3000), noise(2, writtenPayload+3000)
	random := rand.New(rand.NewPCG(1, 1))
	for failAt, done := 1, false; !done; failAt++ {
		folder, step := folderWith(t, older), 0
		expectWhole := func(mayBeOlder bool) {
			for range 10 {
				got, err := readAll(folder.Crash(random), "label")
				if whole := bytes.Equal(got, newer) || mayBeOlder && bytes.Equal(got, older); err != nil || !whole {
					t.Fatalf("after a crash at step %d: %d bytes, %v", step, len(got), err)
				}
			}
		}
		folder.Inject(func(disk.Operation, string) error {
			if step++; step != failAt {
				return nil
			}
			expectWhole(true)
			return syscall.EIO
		})
		err := Write(folder, "file", "label", writing(newer))
		if done = step < failAt; done != (err == nil) {
			t.Fatalf("failing step %d of %d gave %v", failAt, step, err)
		}
		expectWhole(!done)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(rawBytes(folderWith(f, []byte("rows"))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		data, err := readRaw(raw)
		if err == nil && !bytes.Equal(rawBytes(folderWith(t, data)), raw) {
			t.Fatal("read a file that Write would not have written")
		}
		if err != nil && !errors.Is(err, disk.ErrDamaged) {
			t.Fatal(err)
		}
	})
}
