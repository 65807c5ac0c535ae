package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wildgate/tagstore/dcb"
)

// grant is a token for as long as its secret, name, rights and scope stay the same.
type grant struct {
	Token
	lifetime context.Context
	revoke   context.CancelFunc
}

// unrestrictedGrant belongs to every caller of a server without tokens that sends no secret.
var unrestrictedGrant = &grant{Token: Token{Rights: allRights}, lifetime: context.Background()}

// authenticator holds the current tokens.
type authenticator struct {
	// isEnabled never changes, so no replacement of tokens turns authentication off.
	isEnabled bool
	// grants is keyed by digest, so lookup time reveals nothing about a secret.
	grants atomic.Pointer[map[[sha256.Size]byte]*grant]
	// mutex serializes replacements.
	mutex sync.Mutex
}

func newAuthenticator(tokens []Token) *authenticator {
	a := &authenticator{isEnabled: len(tokens) > 0}
	a.grants.Store(&map[[sha256.Size]byte]*grant{})
	a.replaceTokens(tokens)
	return a
}

// ReplaceTokens closes the connections that have used a token which tokens omits
// or changes. It has no effect on a server that was created without tokens.
// The namespace of a secret must not change.
func (s *Server) ReplaceTokens(tokens []Token) { s.authenticator.replaceTokens(tokens) }

func (a *authenticator) replaceTokens(tokens []Token) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	former, next := *a.grants.Load(), map[[sha256.Size]byte]*grant{}
	for _, token := range tokens {
		token.Rights, token.digest = expandRights(token.Rights), HashSecret(token.Secret)
		digest := sha256.Sum256([]byte(token.Secret))
		granted := former[digest]
		if granted == nil || !granted.Equal(&token) {
			granted = &grant{Token: token}
			granted.lifetime, granted.revoke = context.WithCancel(context.Background())
		}
		next[digest] = granted
	}
	a.grants.Store(&next)
	for digest, granted := range former {
		if next[digest] != granted {
			granted.revoke()
		}
	}
}

// HashSecret returns the Digest of a protocol.TokenBinding.
func HashSecret(secret string) uint64 {
	digest := sha256.Sum256([]byte(secret))
	return binary.BigEndian.Uint64(digest[:])
}

// findGrant checks an Authorization header.
func (a *authenticator) findGrant(header string) (*grant, error) {
	scheme, secret, _ := strings.Cut(header, " ")
	secret = strings.TrimSpace(secret)
	switch hasSecret := strings.EqualFold(scheme, "Bearer") && secret != ""; {
	case !a.isEnabled && hasSecret:
		// Other nodes may give the secret a namespace.
		granted := *unrestrictedGrant
		granted.digest = HashSecret(secret)
		return &granted, nil
	case !a.isEnabled:
		return unrestrictedGrant, nil
	case !hasSecret:
		return nil, dcb.Errorf(dcb.CodeUnauthenticated, `a token is required in the header "Authorization: Bearer TOKEN"`)
	}
	if found := (*a.grants.Load())[sha256.Sum256([]byte(secret))]; found != nil {
		return found, nil
	}
	return nil, dcb.Errorf(dcb.CodeUnauthenticated, "the bearer token is not valid")
}

// authorizeCaller checks an Authorization header for endpoint, a key of scopeRules, and adds its token to ctx.
func (s *Server) authorizeCaller(ctx context.Context, endpoint, header string, required Right) (context.Context, error) {
	if required == RightNone {
		return ctx, nil
	}
	caller, err := s.authenticator.findGrant(header)
	if err != nil {
		s.audit.logDenial(&Token{}, err, "endpoint", shortenEndpoint(endpoint))
		return ctx, err
	}
	if err := getConnection(ctx).Authenticate(caller.lifetime); err != nil {
		return ctx, &dcb.Error{Code: dcb.CodeOverloaded, RetryAfter: connectionRetryDelay, Message: err.Error()}
	}
	if err = caller.requireRight(required); err == nil && caller.Scope != nil && scopeRules[endpoint] == ruleRefused {
		err = caller.newRefusedFeatureError(shortenEndpoint(endpoint))
	}
	switch {
	case err != nil:
		s.audit.logDenial(&caller.Token, err, "endpoint", shortenEndpoint(endpoint))
	case required == RightAdmin && s.authenticator.isEnabled:
		s.audit.logRecord(auditAdminCall, &caller.Token, "endpoint", shortenEndpoint(endpoint))
	case required == RightBackup && s.authenticator.isEnabled:
		s.audit.logRecord(auditBackupCall, &caller.Token, "endpoint", endpoint)
	}
	return context.WithValue(ctx, callerKey{}, &caller.Token), err
}

// shortenEndpoint bounds the name of a gRPC method, which the client chooses.
func shortenEndpoint(endpoint string) string { return fmt.Sprintf("%.100s", endpoint) }
