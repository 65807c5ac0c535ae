package decide

import (
	"sync"
	"testing"
)

// The application never takes this mutex, so neither reader may find it held.
func TestScansAndHashesOfOneObjectDoNotInterfere(t *testing.T) {
	type venue struct {
		Mutex  sync.RWMutex
		prices []int
		next   *venue
	}
	shared := &venue{prices: make([]int, 100), next: new(venue)}
	expectedHash, expectedChecksum := hashCommand("sale", &shared), new(memoryScanner).scanValue(shared).checksum
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			var scanner memoryScanner
			for range 10000 {
				if hash, checksum := hashCommand("sale", &shared), scanner.scanValue(shared).checksum; hash != expectedHash || checksum != expectedChecksum {
					t.Errorf("the hash is %#x and the checksum %#x; expected %#x and %#x", hash, checksum, expectedHash, expectedChecksum)
					return
				}
			}
		})
	}
	readers.Wait()
}
