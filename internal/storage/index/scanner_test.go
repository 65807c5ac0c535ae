package index

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestReadAheadBufferReturnsTheBytesOfItsSource(t *testing.T) {
	content := []byte("abcdefghijklmnopqrstuvwxyz0123456789")
	buffer := &readAheadBuffer{source: bytes.NewReader(content), data: make([]byte, 0, 5)}
	require.NoError(t, iotest.TestReader(io.NewSectionReader(buffer, 0, int64(len(content))), content))
}
