package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

// identityNames are the copies of the identity, in the order of writing. Peers
// cannot repair it, because it may hold the only addresses of those peers.
var identityNames = []string{"identity.json", "identity-copy.json"}

// identityFile must keep its layout in every format version, so that another
// version is not mistaken for damage.
type identityFile struct {
	Identity json.RawMessage `json:"identity"`
	// Checksum is the CRC-32 of Identity without whitespace.
	Checksum uint32 `json:"checksum"`
}

func writeIdentity(directory string, value identity) error {
	encoded, err := json.Marshal(value)
	for _, name := range identityNames {
		if err == nil {
			err = jsonfile.Write(filepath.Join(directory, name), identityFile{Identity: encoded, Checksum: crc32.ChecksumIEEE(encoded)})
		}
	}
	return err
}

// extractIdentity returns the encoded identity in a file's content, or nil if it is damaged.
func extractIdentity(content []byte) []byte {
	var file identityFile
	var encoded bytes.Buffer
	if json.Unmarshal(content, &file) != nil || json.Compact(&encoded, file.Identity) != nil || crc32.ChecksumIEEE(encoded.Bytes()) != file.Checksum {
		return nil
	}
	return encoded.Bytes()
}

// readIdentity sets s.identity from the first intact copy. Without one, the node
// joins through its seeds; the sequencer's and the replica's files name their
// cluster themselves. needsWrite reports a missing, damaged, unreadable or outdated copy.
func (s *identityStore) readIdentity(fileSystem vfs.FS) (exists, needsWrite bool, err error) {
	var intact []byte
	var deviceError error
	for _, name := range identityNames {
		// The page cache would hide a damaged copy until a reboot.
		content, err := durablefs.ReadFile(durablefs.DeviceFS{FS: fileSystem}, filepath.Join(s.directory, name), math.MaxInt)
		if durablefs.IsDeviceError(err) {
			deviceError = err
			s.logger.Error("the identity file is unreadable; check the disk", "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, false, err
		}
		encoded := extractIdentity(content)
		if err == nil && encoded == nil {
			s.logger.Error("the identity file is damaged and will be rewritten; check the disk", "path", filepath.Join(s.directory, name))
		}
		if intact == nil {
			intact = encoded
		}
		exists, needsWrite = exists || err == nil, needsWrite || encoded == nil || !bytes.Equal(encoded, intact)
	}
	if intact == nil {
		// An unreadable copy may be the last intact one.
		return exists, needsWrite, deviceError
	}
	return exists, needsWrite, json.Unmarshal(intact, &s.identity)
}
