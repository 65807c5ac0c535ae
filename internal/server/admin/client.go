package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const maxResponseBytes = 64 << 20

// plaintextRefusal is the body with which a TLS listener of net/http answers a plaintext request.
const plaintextRefusal = "Client sent an HTTP request to an HTTPS server."

// ErrTLSMismatch reports client TLS settings that no retry can make work.
var ErrTLSMismatch = errors.New("the TLS settings of the client (--tls, --tls-ca) do not match the node")

// Client sends operator requests to one node.
type Client struct {
	// Address is the node's HTTP address, "host:port".
	Address string
	// TLS is nil for plaintext.
	TLS   *tls.Config
	Token string
}

// Initialize founds a cluster, or returns ErrAlreadyInitialized.
func (c *Client) Initialize(ctx context.Context, request InitRequest) error {
	return c.postJSON(ctx, InitPath, request)
}

// Drain starts the draining of a node.
func (c *Client) Drain(ctx context.Context, request DrainRequest) error {
	return c.postJSON(ctx, DrainPath, request)
}

// RaiseVersion raises the cluster version, which cannot be undone.
func (c *Client) RaiseVersion(ctx context.Context, request RaiseVersionRequest) error {
	return c.postJSON(ctx, RaiseVersionPath, request)
}

// RecoverSequencer lets the node's voter vote without verifying its log.
func (c *Client) RecoverSequencer(ctx context.Context) error {
	return c.postJSON(ctx, RecoverPath, struct{}{})
}

// CheckHealth succeeds if the node's process answers.
func (c *Client) CheckHealth(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodGet, "/healthz", nil)
	return err
}

// CheckReadiness succeeds if every role of the node has caught up.
func (c *Client) CheckReadiness(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// GetStatus returns the node's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (dcb.Status, error) {
	var status dcb.Status
	content, err := c.sendRequest(ctx, http.MethodGet, "/v1/status", nil)
	if err == nil {
		err = json.Unmarshal(content, &status)
	}
	return status, err
}

// GetBaseURL returns the scheme and address of the node.
func (c *Client) GetBaseURL() string {
	if c.TLS != nil {
		return "https://" + c.Address
	}
	return "http://" + c.Address
}

func (c *Client) postJSON(ctx context.Context, path string, request any) error {
	body, err := json.Marshal(request)
	if err == nil {
		_, err = c.sendRequest(ctx, http.MethodPost, path, body)
	}
	return err
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.GetBaseURL()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return nil, c.explainTransportError(ctx, err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusConflict:
		return nil, ErrAlreadyInitialized
	case response.StatusCode >= http.StatusMultipleChoices:
		message := extractErrorMessage(content)
		if message == plaintextRefusal {
			return nil, fmt.Errorf("%w: %s requires TLS", ErrTLSMismatch, c.Address)
		}
		return nil, fmt.Errorf("%s answered %s: %s", request.URL, response.Status, message)
	}
	return content, nil
}

func (c *Client) explainTransportError(ctx context.Context, err error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case isUntrusted || errors.Is(err, http.ErrSchemeMismatch):
		return fmt.Errorf("%w: %w", ErrTLSMismatch, err)
	case ctx.Err() != nil:
		return err
	}
	return fmt.Errorf("%w\nCheck that %s is the HTTP address of a running node", err, c.Address)
}

// extractErrorMessage returns the message of a JSON error body, or else the whole body.
func extractErrorMessage(body []byte) string {
	var response jsonapi.ErrorResponse
	if json.Unmarshal(body, &response) == nil && response.Error.Message != "" {
		return response.Error.Message
	}
	return string(bytes.TrimSpace(body))
}
