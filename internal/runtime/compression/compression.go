// Package compression decides which connections are compressed, and registers S2 as a gRPC encoding.
package compression

import (
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc/encoding"
)

const (
	// Encoding is the grpc-encoding in which each message is one S2 stream. The
	// registry is global, so the name must not replace an application's own "s2".
	Encoding = "tagstore-s2"
	// AcceptHeader is the response header in which a server offers Encoding.
	AcceptHeader = "grpc-accept-encoding"
	// blockBytes keeps each write within 32 KiB. gRPC copies a larger one to a buffer of 1 MiB.
	blockBytes = 31 << 10
)

// ShouldCompress reports whether socket leads to another host without TLS. Under
// TLS the size of a message would tell an observer about its content.
func ShouldCompress(socket net.Conn, usesTLS bool) bool {
	remote := socket.RemoteAddr().(*net.TCPAddr).IP
	return !usesTLS && !remote.IsLoopback() && !remote.Equal(socket.LocalAddr().(*net.TCPAddr).IP)
}

func init() { encoding.RegisterCompressor(compressor{}) }

// compressor decodes one block at a time, so gRPC stops it at the message size limit.
type compressor struct{}

type (
	pooledWriter struct{ *s2.Writer }
	pooledReader struct{ *s2.Reader }
)

var (
	writers = sync.Pool{New: func() any {
		return &pooledWriter{s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))}
	}}
	readers = sync.Pool{New: func() any { return &pooledReader{s2.NewReader(nil, s2.ReaderMaxBlockSize(blockBytes))} }}
)

func (compressor) Name() string { return Encoding }

func (compressor) Compress(destination io.Writer) (io.WriteCloser, error) {
	writer := writers.Get().(*pooledWriter)
	writer.Reset(destination)
	return writer, nil
}

func (compressor) Decompress(source io.Reader) (io.Reader, error) {
	reader := readers.Get().(*pooledReader)
	reader.Reset(source)
	return reader, nil
}

func (w *pooledWriter) Close() error {
	defer writers.Put(w)
	return w.Writer.Close()
}

// Close is called exactly once by gRPC.
func (r *pooledReader) Close() error {
	r.Reset(nil)
	readers.Put(r)
	return nil
}
