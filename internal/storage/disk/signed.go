package disk

import "fmt"

// WhileSigned returns the folder, but creates no file in it once its identity is gone.
//
// If someone empties a running node's folder, later checkpoints would leave it with data and no identity,
// and the node would refuse that at its next start. A folder that stays empty is simply filled again.
func WhileSigned(folder FS) FS { return signedFolder{folder} }

type signedFolder struct{ FS }

func (f signedFolder) Create(name string) (File, error) {
	identity, err := f.Open(IdentityFile)
	if err != nil {
		return nil, fmt.Errorf("%w: if the folder was emptied, start this node again", err)
	}
	if err := identity.Close(); err != nil {
		return nil, err
	}
	return f.FS.Create(name)
}
