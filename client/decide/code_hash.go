package decide

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
)

// Processes that trust their peers run each other's commands only if their code is the same, whatever Decider.Version
// says. No hash covers the variables that a closure captures, and a wrong state would
// outlive its sender. So they exchange only the states of folds that capture nothing.

// openExecutable opens, on Linux, the running file even after a deploy has replaced its path.
func openExecutable() (*os.File, error) {
	path := "/proc/self/exe"
	if runtime.GOOS != "linux" {
		path, _ = os.Executable() // Open fails for the empty path.
	}
	return os.Open(path)
}

// hashExecutable returns a random number if the executable cannot be read, so
// that the process then runs only its own commands.
var hashExecutable = sync.OnceValue(func() uint64 {
	file, err := openExecutable()
	if err != nil {
		return rand.Uint64()
	}
	defer file.Close()
	digest := xxhash.New()
	if _, err := io.Copy(digest, file); err != nil {
		return rand.Uint64()
	}
	return digest.Sum64()
})

// getExecutableSize returns 0 after an error.
var getExecutableSize = sync.OnceValue(func() int64 {
	file, err := openExecutable()
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	return size
})

// getFunctionOffset returns the distance from the code of function to the object that the function value points to.
// That object holds the captured variables. Without any, the linker puts it into the executable, at a fixed distance.
func getFunctionOffset[S any](function func(S, *dcb.Event) S) int64 {
	return int64(*(*uintptr)(unsafe.Pointer(&function))) - int64(reflect.ValueOf(function).Pointer())
}

// isInExecutable takes a result of getFunctionOffset.
func isInExecutable(offset int64) bool { return max(offset, -offset) < getExecutableSize() }

// describeFunction tells the functions of one executable apart. It uses the
// source line, because inlining gives one function literal several names.
func describeFunction(function any) string {
	value := reflect.ValueOf(function)
	if value.IsNil() {
		return ""
	}
	file, line := runtime.FuncForPC(value.Pointer()).FileLine(value.Pointer())
	return fmt.Sprintf("%s:%d %T", file, line, function)
}

func hashDecider[Command, Result any](decider *Decider[Command, Result]) uint64 {
	return xxhash.Sum64String(fmt.Sprintln(hashExecutable(), hashLocalZone(), describeFunction(decider.Query), describeFunction(decider.Decide), describeFunction(decider.Limits),
		describeFunction(decider.CommandCodec.Encode), describeFunction(decider.ResultCodec.Encode), decider.CopiesPointers))
}
