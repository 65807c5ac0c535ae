package node

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"strconv"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

const tokenNamespacesName = "token-namespaces.json"

// tokenNamespaces binds each secret that the node has accepted to its namespace, until cluster version 7 lets the map do that for all nodes.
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

// listBindings returns the bindings of n, and those of tokens for other secrets.
func (n *tokenNamespaces) listBindings(tokens []api.Token) protocol.TokenBindings {
	var bindings []protocol.TokenBinding
	for text, namespace := range n.byDigest {
		if digest, err := strconv.ParseUint(fmt.Sprintf("%.16s", text), 16, 64); err == nil {
			bindings = append(bindings, protocol.TokenBinding{Digest: digest, Namespace: namespace})
		}
	}
	for _, token := range tokens {
		bindings = append(bindings, protocol.TokenBinding{Digest: api.HashSecret(token.Secret), Namespace: token.GetNamespace()})
	}
	return protocol.TokenBindings(nil).AddBindings(bindings)
}

// bindTokens refuses tokens if one has another namespace than its secret had. A failed write,
// as on a full disk, does not keep the node from serving, and is repeated by the next call.
func (n *tokenNamespaces) bindTokens(tokens []api.Token) error {
	if err := checkTokenBindings(n.listBindings(nil), tokens); err != nil {
		return err
	}
	for _, token := range tokens {
		n.byDigest[fmt.Sprintf("%x", sha256.Sum256([]byte(token.Secret)))] = token.GetNamespace()
	}
	if maps.Equal(n.byDigest, n.stored) {
		return nil
	}
	if err := jsonfile.Write(n.path, n.byDigest); err != nil {
		n.logger.Error("cannot store the namespaces of the tokens", "error", err)
	} else {
		n.stored = maps.Clone(n.byDigest)
	}
	return nil
}
