package monitoring

import (
	"context"
	"os"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The time of the last backup is the modification time of an empty file, so it outlasts a restart.

// ReportBackup implements tagstorev1.MonitoringServer.
func (r *Registry) ReportBackup(_ context.Context, report *tagstorev1.ReportBackupRequest) (*tagstorev1.ReportBackupResponse, error) {
	startTime := time.Now().Add(-time.Duration(report.DurationSeconds) * time.Second)
	err := os.WriteFile(r.BackupTimePath, nil, 0o600)
	if err == nil {
		err = os.Chtimes(r.BackupTimePath, time.Time{}, startTime)
	}
	if err != nil {
		return nil, tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeUnavailable, "%v", err))
	}
	return &tagstorev1.ReportBackupResponse{}, nil
}

// GetBackupTime returns the start of the last backup that was reported to this node, or the Unix epoch.
func (r *Registry) GetBackupTime() time.Time {
	if info, err := os.Stat(r.BackupTimePath); err == nil {
		return info.ModTime()
	}
	return time.Unix(0, 0)
}
