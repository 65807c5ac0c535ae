package index

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"runtime/debug"
)

// DamageError reports bytes that are unreadable or fail their checksum.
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
		case interface{ Addr() uintptr }:
			err = newIndexDamage("mapped run is unreadable at memory address %#x", cause.Addr())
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
