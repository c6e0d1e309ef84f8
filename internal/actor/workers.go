package actor

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers covers two alternating log writers and one other job.
const maxIdleWorkers = 3

// workerPool runs each job at once, on an idle goroutine if it has one. A log write's goroutine goes on to run
// the actor, and a new one would have to grow its stack several times before it sends the acknowledgement.
type workerPool struct {
	jobs                      chan func()
	workers                   sync.WaitGroup
	idleCount, unstartedCount atomic.Int32
}

func (p *workerPool) startJob(job func()) {
	p.unstartedCount.Add(1)
	select {
	case p.jobs <- job:
	default:
		p.workers.Go(func() {
			for ; job != nil; job = p.waitForJob() {
				p.unstartedCount.Add(-1)
				job()
			}
		})
	}
}

func (p *workerPool) hasUnstartedJob() bool { return p.unstartedCount.Load() > 0 }

// waitForJob returns nil if the worker should end.
func (p *workerPool) waitForJob() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	return <-p.jobs
}

// stop waits for the running jobs. No startJob may follow or overlap it.
func (p *workerPool) stop() {
	close(p.jobs)
	p.workers.Wait()
}
