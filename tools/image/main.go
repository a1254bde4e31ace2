// Image writes a container image that `docker load` and `crane push` take. It needs no container engine.
//
//	image FOLDER ARCH TAG OUTPUT
//
// The image has only the command and its dependencies' licences, both from the folder, and runs without root.
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"log"
	"os"
	"path"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: image FOLDER ARCH TAG OUTPUT")
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func write(folder, architecture, tag, output string) error {
	reference, err := name.NewTag(tag)
	if err != nil {
		return err
	}
	layer, err := layerOf(folder, "bin/freshet", "THIRD-PARTY-LICENCES")
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{Entrypoint: []string{"/bin/freshet"}, User: "65532:65532", Env: []string{"PATH=/bin"}},
	})
	if err == nil {
		image, err = mutate.AppendLayers(image, layer)
	}
	if err != nil {
		return err
	}
	return tarball.WriteToFile(output, reference, image)
}

// layerOf puts files of the folder at the paths that end in their names.
func layerOf(folder string, paths ...string) (v1.Layer, error) {
	var packed bytes.Buffer
	archive := tar.NewWriter(&packed)
	err := archive.WriteHeader(&tar.Header{Name: "bin/", Typeflag: tar.TypeDir, Mode: 0o755})
	for _, inImage := range paths {
		contents, unread := os.ReadFile(filepath.Join(folder, path.Base(inImage)))
		err = errors.Join(err, unread, archive.WriteHeader(&tar.Header{Name: inImage, Mode: 0o755, Size: int64(len(contents))}))
		_, _ = archive.Write(contents) // Close reports a failure
	}
	if err := errors.Join(err, archive.Close()); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed.Bytes())), nil })
}
