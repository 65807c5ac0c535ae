// Package search finds an index in sorted data by galloping from a guess.
package search

import "sort"

// FindNear returns the first index in [start, end) for which the monotonic
// isAtOrAbove is true, or end. Its cost is logarithmic in the distance of the result from guess.
func FindNear(start, end, guess int, isAtOrAbove func(index int) bool) int {
	guess = max(start, min(guess, end-1))
	for step := 1; start <= guess && guess < end; step *= 2 {
		if isAtOrAbove(guess) {
			end, guess = guess, guess-step
		} else {
			start, guess = guess+1, guess+step
		}
	}
	return start + sort.Search(end-start, func(offset int) bool { return isAtOrAbove(start + offset) })
}
