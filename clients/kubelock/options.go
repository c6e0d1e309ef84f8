package kubelock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"k8s.io/client-go/tools/leaderelection"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/client/validityprobe"
)

// The defaults fit every policy. They can be short because a renewal by client-go sends no request.
const (
	DefaultRetryPeriod   = 100 * time.Millisecond
	DefaultRenewDeadline = 500 * time.Millisecond
	DefaultStopTimeout   = 500 * time.Millisecond
)

// Options configures a Lock. A zero duration selects its default.
type Options struct {
	// Identity names this candidate, and is required. It is the session's label and the election's value.
	Identity string
	// TTL is that of the lock's session. The default is client.DefaultTTL.
	TTL time.Duration
	// RetryPeriod and RenewDeadline are client-go's. It works on for their sum after its last renewal.
	RetryPeriod, RenewDeadline time.Duration
	// StopTimeout is how long the leader's work needs to stop once its context has ended.
	StopTimeout time.Duration
}

func (o Options) applyDefaults() Options {
	o.TTL = cmp.Or(o.TTL, client.DefaultTTL)
	o.RetryPeriod = cmp.Or(o.RetryPeriod, DefaultRetryPeriod)
	o.RenewDeadline = cmp.Or(o.RenewDeadline, DefaultRenewDeadline)
	o.StopTimeout = cmp.Or(o.StopTimeout, DefaultStopTimeout)
	return o
}

// getReserve returns how long the work can continue after a successful Update.
func (o Options) getReserve() time.Duration { return o.RetryPeriod + o.RenewDeadline + o.StopTimeout }

// getLeaseSeconds returns the smallest whole LeaseDuration that client-go accepts. It decides no expiry.
func (o Options) getLeaseSeconds() int { return int(o.RenewDeadline/time.Second) + 1 }

func (o Options) validate() error {
	switch {
	case o.Identity == "":
		return fmt.Errorf("%w: Options.Identity must not be empty", client.ErrInvalidArgument)
	case min(o.TTL, o.RetryPeriod, o.RenewDeadline, o.StopTimeout) < 0 || max(o.RetryPeriod, o.RenewDeadline, o.StopTimeout) > time.Hour:
		return fmt.Errorf("%w: the durations of Options (%+v) must be from 0 to 1h", client.ErrInvalidArgument, o)
	case float64(o.RenewDeadline) <= leaderelection.JitterFactor*float64(o.RetryPeriod):
		return fmt.Errorf("%w: RenewDeadline (%s) must exceed %g times RetryPeriod (%s)",
			client.ErrInvalidArgument, o.RenewDeadline, leaderelection.JitterFactor, o.RetryPeriod)
	}
	return nil
}

// checkReserve leaves half of validity for the interval between the session's renewals, and their delays.
func (o Options) checkReserve(path string, validity time.Duration) error {
	if o.getReserve() <= validity/2 {
		return nil
	}
	// The validity varies, so the suggestion uses only a third of it.
	unit := (validity / 33).Truncate(time.Millisecond)
	return fmt.Errorf("%w: RetryPeriod (%s) + RenewDeadline (%s) + StopTimeout (%s) must be at most half of the %s for which a grant of %s "+
		"is valid with TTL %s; RetryPeriod %s, RenewDeadline %s and StopTimeout %s would fit", client.ErrInvalidArgument,
		o.RetryPeriod, o.RenewDeadline, o.StopTimeout, validity.Round(time.Millisecond), path, o.TTL, unit, 5*unit, 5*unit)
}

// measureValidity locks unused names in path's namespace, and returns the longest validity. In an
// outage it returns the TTL, which is an upper bound.
func (l *Lock) measureValidity(ctx context.Context) (time.Duration, error) {
	namespace, _, _ := strings.Cut(l.path, "/")
	var validity time.Duration
	_, err := l.client.Get(ctx, l.path) // Rejects an invalid path.
	if err == nil {
		validity, err = validityprobe.MeasureValidity(ctx, l.session, namespace, 2*l.options.getReserve())
	}
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrResourceExhausted) {
		return l.options.TTL, nil
	}
	return validity, err
}
