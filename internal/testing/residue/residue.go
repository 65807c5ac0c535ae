// Package residue searches the files of nodes and backups for bytes that an erasure must have removed.
// It reads every file whole, whether or not its owner still refers to it, and needs no key.
package residue

import (
	"bytes"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	secretPrefix = "secret-"
	// These describe the segment files of package recordlog.
	blockBytes, frameHeaderBytes, omissionBytes, structureHashBytes = 4096, 10, 12, 4
	// maxChunkBytes bounds the chunks that are searched. A larger one has a single event of that size.
	maxChunkBytes = 64 << 10
)

var secretPattern = regexp.MustCompile(secretPrefix + "[A-Z2-7]{26}")

// NewSecret returns a unique text that FindSecrets recognizes.
func NewSecret() string { return DrawSecret(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))) }

// DrawSecret is NewSecret for tests that a seed determines.
func DrawSecret(random *rand.Rand) string {
	value := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
	return secretPrefix + base32.StdEncoding.EncodeToString(value)[:26]
}

// FindSecrets maps each secret in a file under one of directories to such a file. Files may vanish meanwhile.
func FindSecrets(directories ...string) (paths map[string]string, err error) {
	paths = map[string]string{}
	searchFile := func(path string, entry fs.DirEntry, err error) error {
		var stored []byte
		if err == nil && entry.Type().IsRegular() {
			stored, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		for _, secret := range FindSecretsInFile(path, stored) {
			paths[secret] = path
		}
		return err
	}
	for _, directory := range directories {
		err = errors.Join(err, filepath.WalkDir(directory, searchFile))
	}
	return paths, err
}

// FindSecretsInFile takes the content of the file at path. The result may have repetitions.
func FindSecretsInFile(path string, stored []byte) (secrets []string) {
	content := decompressFile(path, stored)
	for _, data := range [][]byte{stored, content, decompressChunks(content)} {
		for _, secret := range secretPattern.FindAll(data, -1) {
			secrets = append(secrets, string(secret))
		}
	}
	return secrets
}

func decompressFile(path string, stored []byte) []byte {
	switch name := filepath.Base(path); {
	case strings.Contains(name, ".zst"):
		decoder, _ := zstd.NewReader(nil) // Only an option can fail.
		defer decoder.Close()
		content, _ := decoder.DecodeAll(stored, nil) // A torn file yields its prefix.
		return content
	case strings.Contains(name, ".frames"):
		return decompressFrames(stored)
	case strings.Contains(name, ".compact"):
		return decompressCompacted(stored)
	}
	return stored
}

func appendBlock(content, stored []byte) []byte {
	if length, _ := s2.DecodedLen(stored); len(stored) > structureHashBytes && len(stored) < length && length <= blockBytes {
		if block, err := s2.Decode(nil, stored[:len(stored)-structureHashBytes]); err == nil && len(stored) < blockBytes {
			return append(content, block...)
		}
	}
	return append(content, stored...)
}

// decompressFrames continues at the next write after padding or damage.
func decompressFrames(stored []byte) (content []byte) {
	for offset := 0; offset+frameHeaderBytes < len(stored); {
		start, length := offset+frameHeaderBytes, int(binary.LittleEndian.Uint16(stored[offset+frameHeaderBytes-2:]))
		isPadding := offset%blockBytes != 0 && len(bytes.TrimLeft(stored[offset:min(start, offset/blockBytes*blockBytes+blockBytes)], "\x00")) == 0
		if isPadding || length == 0 || length > min(blockBytes, len(stored)-start) {
			offset += blockBytes - offset%blockBytes
			continue
		}
		content, offset = appendBlock(content, stored[start:start+length]), start+length
	}
	return content
}

func decompressCompacted(stored []byte) (content []byte) {
	if len(stored) < recordlog.HeaderBytes+8 {
		return nil
	}
	tableEnd := recordlog.HeaderBytes + int(binary.LittleEndian.Uint32(stored[4:]))
	offset, start := recordlog.HeaderBytes+8+omissionBytes*int(binary.LittleEndian.Uint32(stored[recordlog.HeaderBytes:])), tableEnd
	for ; offset+4 <= min(tableEnd, len(stored)); offset += 4 {
		if end := tableEnd + int(binary.LittleEndian.Uint32(stored[offset:])); start <= end && end <= len(stored) {
			content, start = appendBlock(content, stored[start:end]), end
		}
	}
	return content
}

// decompressChunks tries every offset, and ignores checksums, so that it also finds what no intact block has.
func decompressChunks(content []byte) (bodies []byte) {
	for offset := range max(len(content)-format.ChunkHeaderBytes, 0) {
		rest := content[offset:]
		if length, err := format.MeasureChunk(rest); err == nil && length <= min(len(rest), maxChunkBytes) {
			var reader format.ChunkReader
			reader.OpenUnverified(rest[:length])
			for ordinal := range format.MaxChunkItems {
				_, item, _ := reader.ReadItem(nil, uint8(ordinal)) // Most candidates are no chunks.
				bodies = append(bodies, item.Data...)
			}
		}
	}
	return bodies
}
