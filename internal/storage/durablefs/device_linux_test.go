package durablefs_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func writeRandomFile(t *testing.T, size int) (path string, content []byte) {
	path, content = filepath.Join(t.TempDir(), "file"), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path, content
}

func TestDeviceReadsNeedNoAlignment(t *testing.T) {
	for _, size := range []int{0, 1, 4096, 600_001, 1 << 20} {
		path, content := writeRandomFile(t, size)
		file, err := durablefs.DeviceFS{FS: vfs.Default}.Open(path)
		require.NoError(t, err)
		for _, offset := range []int{0, 1, 4095, 4096, max(size-1, 0), size, size + 5000} {
			for _, length := range []int{1, 4096, 300_000, 2 << 20} {
				buffer, expected := make([]byte, length), content[min(offset, size):min(offset+length, size)]
				count, err := file.ReadAt(buffer, int64(offset))
				require.True(t, bytes.Equal(expected, buffer[:count]), "%d bytes at offset %d of %d", length, offset, size)
				if count < length {
					require.ErrorIs(t, err, io.EOF)
				} else {
					require.NoError(t, err)
				}
			}
		}
		require.NoError(t, file.Close())
	}
}

func countCachedPages(t *testing.T, file vfs.File, size int) (count int) {
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	flags := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&flags[0])))
	require.Zero(t, errno)
	require.NoError(t, unix.Munmap(mapped))
	for _, flag := range flags {
		count += int(flag & 1)
	}
	return count
}

func TestDeviceReadsNeitherEvictNorAddCachedPages(t *testing.T) {
	path, content := writeRandomFile(t, 1<<20)
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &fileSystem))
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("the temporary directory is not on ext4 or XFS")
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	readDevice := func() (cachedPageCount int) {
		read, err := durablefs.ReadFile(durablefs.DeviceFS{FS: vfs.Default}, path, math.MaxInt)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, read))
		return countCachedPages(t, file, len(content))
	}
	require.Equal(t, len(content)/os.Getpagesize(), readDevice())
	require.NoError(t, durablefs.SyncAndEvict(file))
	require.Zero(t, readDevice())
}
