package index

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"runtime/debug"
	"syscall"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// DamageError reports bytes that are missing or fail their checksum. A read that
// failed for another reason returns durablefs.ErrReadFailed instead.
type DamageError struct {
	// InLog is true if the log bytes at Address and Length, which hold the
	// event at Position, are damaged. Otherwise the index itself is damaged,
	// and must be destroyed and rebuilt.
	InLog    bool
	Position uint64
	Address  uint64
	Length   uint32
	Cause    error
}

func (e *DamageError) Error() string {
	if e.InLog {
		return fmt.Sprintf("log is damaged at position %d (address %d, length %d): %v", e.Position, e.Address, e.Length, e.Cause)
	}
	return fmt.Sprintf("index is damaged: %v", e.Cause)
}

// Unwrap returns Cause.
func (e *DamageError) Unwrap() error { return e.Cause }

func newIndexDamage(format string, arguments ...any) *DamageError {
	return &DamageError{Cause: fmt.Errorf(format, arguments...)}
}

// errMappingFault is a SIGBUS, which Linux raises for an I/O error and for a truncated file.
var errMappingFault = fmt.Errorf("fault in a mapped run: %w", syscall.EIO)

// readFailure carries a result of classifyReadError through a panic.
type readFailure struct{ error }

// classifyReadError takes the error of an open or a read of the run at path.
func classifyReadError(path string, err error) error {
	if durablefs.IsMissingData(err) {
		return newIndexDamage("%s: %w", path, err)
	}
	return durablefs.NewReadFailure(fmt.Errorf("%s: %w", path, err))
}

// explainMappingFault returns the damage of a truncated run, or else fault.
func (x *Index) explainMappingFault(fault error) error {
	for _, r := range x.runs {
		if _, err := r.reader.ReadAt(make([]byte, 1), int64(r.size-1)); err != nil {
			return classifyReadError(r.path, err)
		}
	}
	return fault
}

// catchDamage encloses every access to the bytes of a run. A disk error under
// a memory mapping can only surface as a panic, so failed reads and checksum
// mismatches take the same route and the readers need no error results.
func catchDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *DamageError:
			err = cause
		case readFailure:
			err = cause.error
		case interface{ Addr() uintptr }:
			err = durablefs.NewReadFailure(errMappingFault)
		default:
			panic(cause)
		}
	}()
	return access()
}

const checksumBytes = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum covers all of unit but its trailing checksum. The file
// offset is the seed, so intact bytes at the wrong offset are rejected.
func computeChecksum(unit []byte, offset int) uint32 {
	return crc32.Update(uint32(offset), castagnoliTable, unit[:len(unit)-checksumBytes])
}

// writeChecksum fills the last bytes of unit, which starts at the file offset.
func writeChecksum(unit []byte, offset int) {
	binary.LittleEndian.PutUint32(unit[len(unit)-checksumBytes:], computeChecksum(unit, offset))
}

// LogReadError reports a failed read of the event at Position. It is not damage.
type LogReadError struct {
	Position uint64
	Cause    error
}

func (e *LogReadError) Error() string { return e.Cause.Error() }

func (e *LogReadError) Unwrap() error { return e.Cause }
