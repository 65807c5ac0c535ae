//go:build !race

package race

// IsEnabled is true in a build with -race.
const IsEnabled = false
