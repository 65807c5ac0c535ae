package main

import (
	"errors"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/internal/contract/cursor"
)

// positionFlag is a pflag.Value for POSITION or POSITION@CLUSTER_ID.
type positionFlag struct {
	position  *uint64
	clusterID *string
}

func (f positionFlag) Type() string { return "position" }

func (f positionFlag) String() string { return strconv.FormatUint(*f.position, 10) }

func (f positionFlag) Set(text string) (err error) {
	position, clusterID, hasClusterID := strings.Cut(text, "@")
	if hasClusterID && clusterID == "" {
		return errors.New("expected POSITION or POSITION@CLUSTER_ID")
	}
	if position, err = normalizeInteger(position, false); err != nil {
		return err
	}
	*f.clusterID = cursor.RemoveSignature(strings.TrimSpace(clusterID))
	*f.position, err = strconv.ParseUint(position, 10, 64)
	return err
}
