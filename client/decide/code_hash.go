package decide

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Processes run each other's commands only if their code is the same, whatever
// Decider.Version says. No hash covers the configuration that a closure reads,
// so states are never exchanged: a wrong state would outlive its sender.

// hashExecutable returns a random number if the executable cannot be read, so
// that the process then runs only its own commands.
var hashExecutable = sync.OnceValue(func() uint64 {
	// On Linux this is the running file even after a deploy has replaced its path.
	path := "/proc/self/exe"
	if runtime.GOOS != "linux" {
		path, _ = os.Executable() // Open fails for the empty path.
	}
	file, err := os.Open(path)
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
	return xxhash.Sum64String(fmt.Sprintln(hashExecutable(), describeFunction(decider.Query), describeFunction(decider.Decide),
		describeFunction(decider.CommandCodec.Encode), describeFunction(decider.ResultCodec.Encode)))
}

// hashFolds identifies the folds of items, in order, within one executable.
func hashFolds(items []Item) (hash uint64) {
	for _, item := range items {
		hash = 31*hash + item.fold.codeHash
	}
	return hash
}
