package index

import (
	"errors"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

var errJobNotRun = errors.New("index job was installed without having run")

// Job is disk work that the owner of an index has planned. Run may be called
// on any goroutine, concurrently with the index and with its other jobs. The
// owner then passes the job to Index.InstallJob.
type Job struct {
	// work reads only state that is immutable while the job is pending.
	work func() error
	// commit publishes the outcome of successful work.
	commit func()
	// pending is the index's flag that excludes other jobs of this kind.
	pending *bool
	err     error
}

func newJob(pending *bool, work func() error, commit func()) *Job {
	*pending = true
	return &Job{work: work, commit: commit, pending: pending, err: errJobNotRun}
}

// Run does the job's I/O. Index.InstallJob reports its error.
func (j *Job) Run() { j.err = j.work() }

// InstallJob publishes the outcome of job, and must be called once for each
// planned job. A job that failed leaves the index unchanged, and may be
// planned again.
func (x *Index) InstallJob(job *Job) error {
	*job.pending = false
	if job.pending == &x.flushing && (job.err == nil || durablefs.IsOutOfSpace(job.err)) {
		x.isFlushOutOfSpace = job.err != nil
	}
	if job.err == nil {
		job.commit()
	}
	x.releaseIfClosed()
	if errors.Is(job.err, errMergeCanceled) {
		return nil
	}
	return job.err
}

// GetJobCount returns the number of jobs that are planned and not installed.
func (x *Index) GetJobCount() int {
	count := 0
	if x.flushing {
		count++
	}
	if x.maintaining {
		count++
	}
	return count
}

// newWriteJob returns a job that writes the run of plan, removes the files of
// the runs that it replaces, and passes the new run to commit.
func (x *Index) newWriteJob(pending *bool, plan runPlan, replaced []*run, commit func(output *run)) *Job {
	var output *run
	return newJob(pending, func() (err error) {
		if output, err = writeRun(&x.config, plan); err != nil {
			return err
		}
		for _, r := range replaced {
			removeObsoleteFile(x.config.FS, r.path)
		}
		return nil
	}, func() {
		x.writtenBytes += uint64(output.size)
		x.mergeChecked = false
		commit(output)
		x.assignMappings()
	})
}
