package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

const (
	maxDefaultLaneCount = 3
	maxLaneCount        = 64
	// One lane carries several hundred thousand appends a second, and each further one adds frames and syncs.
	coresPerLane = 24
)

var hostNamePattern = regexp.MustCompile(`^[\w.-]*$`)

// Config holds the settings of a node. Errors name a setting by its flag.
type Config struct {
	DataDirectory string
	// HTTPAddress, GRPCAddress and PeerAddress are the listeners, "host:port".
	HTTPAddress string
	GRPCAddress string
	PeerAddress string
	// AdvertiseAddress is the "host" or "host:port" at which peers reach this
	// node, and thus its ID. It defaults to PeerAddress.
	AdvertiseAddress string
	// Seeds are the peer addresses of some other nodes.
	Seeds   []string
	Roles   []string
	Zone    string
	Machine string

	LaneCount   int
	MemoryBytes int64
	// PreallocateMemory is for TuneGarbageCollector.
	PreallocateMemory bool
	// DeadTimeout is how long a node stays down before its replicas and its
	// vote move elsewhere. 0 selects the default of package placement.
	DeadTimeout time.Duration

	// The TLS files serve clients and peers alike. They are all set or all empty.
	TLSCertificateFile string
	TLSKeyFile         string
	TLSAuthorityFile   string
	TokensFile         string
	// Insecure allows listening beyond loopback without TLS and tokens.
	Insecure bool
	// EnablePprof serves profiles, for a performance investigation. It is off by
	// default, because they reveal internals and slow the node while they run.
	EnablePprof bool
	// SlowRequestThreshold is the duration from which a call is logged, or 0 for no such log.
	SlowRequestThreshold time.Duration

	Version string
	Logger  *slog.Logger

	// indexBytes is 0 except in tests that need index files from few events.
	indexBytes int64
	// isSequencerLogCurrent and previousCredentials are set only by Restart.
	isSequencerLogCurrent bool
	previousCredentials   *credentials
}

// NewDefaultConfig returns the settings of a node with all roles on loopback.
func NewDefaultConfig() Config {
	hostname, _ := os.Hostname() // Without a host name the label stays empty.
	return Config{
		DataDirectory: "tagstore-data",
		HTTPAddress:   "127.0.0.1:7400",
		GRPCAddress:   "127.0.0.1:7401",
		PeerAddress:   "127.0.0.1:7402",
		Roles:         slices.Clone(protocol.RoleNames),
		Machine:       hostname,
		LaneCount:     min(max(runtime.GOMAXPROCS(0)/coresPerLane, 1), maxDefaultLaneCount),
		MemoryBytes:   getDefaultMemoryBytes(memlimit.FromCgroup),
		Logger:        slog.Default(),

		SlowRequestThreshold: time.Second,
	}
}

func (c *Config) validateSettings() error {
	if err := c.validateAddresses(); err != nil {
		return err
	}
	tlsFiles := []string{c.TLSCertificateFile, c.TLSKeyFile, c.TLSAuthorityFile}
	switch {
	case c.DataDirectory == "":
		return errors.New("data-dir: the path must not be empty")
	case c.LaneCount < 1 || c.LaneCount > maxLaneCount:
		return fmt.Errorf("gateway-lanes: %d is outside 1 to %d", c.LaneCount, maxLaneCount)
	case c.MemoryBytes < memory.MinBytes:
		return fmt.Errorf("memory: %d bytes is below the minimum of %d MiB", c.MemoryBytes, memory.MinBytes>>20)
	case c.DeadTimeout < 0:
		return fmt.Errorf("dead-timeout: %s is negative", c.DeadTimeout)
	case c.SlowRequestThreshold < 0:
		return fmt.Errorf("slow-request-threshold: %s is negative", c.SlowRequestThreshold)
	case cmp.Or(tlsFiles...) != "" && slices.Contains(tlsFiles, ""):
		return errors.New("tls-cert, tls-key and tls-ca must be set together; `tagstore certs` creates them")
	}
	return nil
}

func (c *Config) validateAddresses() error {
	for _, seed := range c.Seeds {
		if host, isValid := parseAddress(seed); !isValid || host == "" {
			return fmt.Errorf("join: %q is not a peer address of the form host:port", seed)
		}
	}
	for _, listener := range [][2]string{{"http-address", c.HTTPAddress}, {"grpc-address", c.GRPCAddress}, {"peer-address", c.PeerAddress}} {
		if _, isValid := parseAddress(listener[1]); !isValid {
			return fmt.Errorf("%s: %q is not an address of the form host:port or :port", listener[0], listener[1])
		}
	}
	if _, isValid := parseAddress(c.AdvertiseAddress); !isValid && !isValidHost(strings.Trim(c.AdvertiseAddress, "[]")) {
		return fmt.Errorf("advertise-address: %q is not of the form host or host:port", c.AdvertiseAddress)
	}
	return nil
}

// parseAddress requires a numeric port. Package net would take an empty one as any free port.
func parseAddress(address string) (host string, isValid bool) {
	host, port, splitError := net.SplitHostPort(address)
	_, portError := strconv.ParseUint(port, 10, 16)
	return host, splitError == nil && portError == nil && isValidHost(host)
}

// isValidHost accepts an IP address, a host name, and the empty host.
func isValidHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostNamePattern.MatchString(host)
}

func parseRoles(names []string) (roles protocol.Roles, err error) {
	for _, name := range names {
		bit := slices.Index(protocol.RoleNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, fmt.Errorf("roles: %q is not one of %s", name, strings.Join(protocol.RoleNames, ", "))
		}
		roles |= 1 << bit
	}
	if roles == 0 {
		return 0, errors.New("roles: the list must not be empty")
	}
	return roles, nil
}
