package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"

	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

const tokenNamespacesName = "token-namespaces.json"

// tokenNamespaces binds each secret that the node has ever accepted to its namespace. A client cannot tell
// that the namespace of its secret has changed, so its resend of a committed key would commit again.
type tokenNamespaces struct {
	path   string
	logger *slog.Logger
	// byDigest is keyed by the SHA-256 of the secret. stored is what the file holds.
	byDigest, stored map[string]string
}

func openTokenNamespaces(path string, logger *slog.Logger) *tokenNamespaces {
	namespaces := &tokenNamespaces{path: path, logger: logger, byDigest: map[string]string{}}
	if _, err := jsonfile.Read(path, &namespaces.stored); err != nil {
		logger.Error("the earlier namespaces of the tokens are unreadable, so this start cannot notice a changed one; check the disk", "error", err)
		namespaces.stored = nil
	}
	maps.Copy(namespaces.byDigest, namespaces.stored)
	return namespaces
}

// bindTokens refuses tokens if one has another namespace than its secret had. A failed write,
// as on a full disk, does not keep the node from serving, and is repeated by the next call.
func (n *tokenNamespaces) bindTokens(tokens []api.Token) error {
	next := maps.Clone(n.byDigest)
	for _, token := range tokens {
		digest := fmt.Sprintf("%x", sha256.Sum256([]byte(token.Secret)))
		if former, isKnown := next[digest]; isKnown && former != token.GetNamespace() {
			return fmt.Errorf("token %q changes the namespace of its secret, so its clients' resends could commit twice; restore the namespace, or give it a new secret too", token.Name)
		}
		next[digest] = token.GetNamespace()
	}
	if n.byDigest = next; maps.Equal(next, n.stored) {
		return nil
	}
	if err := jsonfile.Write(n.path, next); err != nil {
		n.logger.Error("cannot store the namespaces of the tokens", "error", err)
	} else {
		n.stored = next
	}
	return nil
}
