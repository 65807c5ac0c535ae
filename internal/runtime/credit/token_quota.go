package credit

// TokenQuota divides a number of slots among tokens by the rule of a Pool, so that no token takes the last ones. It is not safe for concurrent use.
type TokenQuota[Token comparable] struct {
	capacity, usedCount int
	usedCounts          map[Token]int
}

// NewTokenQuota returns a quota of which a single token can hold maxTokenCount slots, and all tokens a seventh more.
func NewTokenQuota[Token comparable](maxTokenCount int) TokenQuota[Token] {
	return TokenQuota[Token]{capacity: maxTokenCount + (maxTokenCount+tokenShareFactor-1)/tokenShareFactor, usedCounts: map[Token]int{}}
}

// TryAcquire takes a slot for token, unless that would exceed its share.
func (q *TokenQuota[Token]) TryAcquire(token Token) bool {
	if q.usedCounts[token]+1 > tokenShareFactor*(q.capacity-q.usedCount-1) {
		return false
	}
	q.usedCounts[token]++
	q.usedCount++
	return true
}

// Release returns a slot that token holds.
func (q *TokenQuota[Token]) Release(token Token) {
	q.usedCount--
	if q.usedCounts[token]--; q.usedCounts[token] == 0 {
		delete(q.usedCounts, token)
	}
}
