package config

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// minTimeout is five times actor.TickInterval, so that several heartbeats fit
	// in an election timeout. Package actor imports this one; a test checks the ratio.
	minTimeout = 100 * time.Millisecond
	// minDelegationDuration admits the shortest session.
	minDelegationDuration = protocol.MinSessionTTL
	// MaxDuration bounds every configured duration.
	MaxDuration = 24 * time.Hour
	// maxClockDrift makes a grantor wait for three times a lease's duration.
	maxClockDrift = 0.5
)

// Validate returns the first violated constraint, in terms of the file's keys.
func (c *Config) Validate() error {
	return cmp.Or(c.validateCluster(), c.Timing.validate(), c.validateNodes(), c.validateNamespaces(), c.validateAccess(), c.validateLimits())
}

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// validateName accepts names that are distinct, safe file names on every file system.
func validateName(key, name string) error {
	if name == "" {
		return fmt.Errorf("%s must be set", key)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s (%.80q) must be 1 to 63 lower-case letters, digits, '-', '_' or '.', and start with a letter or digit", key, name)
	}
	return nil
}

// wrapTableError locates err in the table at index of the array of tables key.
func wrapTableError(key string, index int, name string, err error) error {
	return fmt.Errorf("[[%s]] %d (%.80q): %w", key, index+1, name, err)
}

func (c *Config) validateCluster() error {
	if c.Generation > protocol.MaxGeneration {
		return fmt.Errorf("generation (%d) must not exceed %d", c.Generation, protocol.MaxGeneration)
	}
	return cmp.Or(validateName("cluster", c.Cluster), validateLimit("rebalance_threshold", c.RebalanceThreshold))
}

func (t Timing) validate() error {
	// Written so that NaN fails.
	if isInRange := t.MaxClockDrift > 0 && t.MaxClockDrift <= maxClockDrift; !isInRange {
		return fmt.Errorf("timing.max_clock_drift (%v) must be above 0 and at most %v; 0.1 means 10%%", t.MaxClockDrift, maxClockDrift)
	}
	for _, field := range listDurationFields(&t, &timingTable{}) {
		if *field.value < field.minimum || *field.value > MaxDuration {
			return fmt.Errorf("timing.%s (%s) must be from %s to %s", field.key, *field.value, field.minimum, MaxDuration)
		}
	}
	if t.UnreachableTimeout <= t.RegionalElectionTimeout {
		return fmt.Errorf("timing.unreachable_timeout (%s) must exceed timing.regional_election_timeout (%s)", t.UnreachableTimeout, t.RegionalElectionTimeout)
	}
	return nil
}

func (c *Config) validateNamespaces() error {
	if len(c.Namespaces) > protocol.MaxNamespaceCount {
		return fmt.Errorf("the number of namespaces (%d) must not exceed %d", len(c.Namespaces), protocol.MaxNamespaceCount)
	}
	isDefined := map[string]bool{}
	for i, namespace := range c.Namespaces {
		err := validateNamespace(namespace)
		if isDefined[namespace.Name] {
			err = errors.New("name is used by an earlier namespace")
		}
		if err != nil {
			return wrapTableError("namespace", i, namespace.Name, err)
		}
		isDefined[namespace.Name] = true
	}
	return nil
}

func validateNamespace(namespace Namespace) error {
	if err := protocol.ValidateNamespace(namespace.Name); err != nil {
		return err
	}
	if namespace.Group == "" && namespace.Region == "" {
		return errors.New("region or group must be set")
	}
	for i, region := range namespace.FailoverRegions {
		if slices.Contains(namespace.FailoverRegions[:i], region) {
			return fmt.Errorf("failover_regions: region %q is listed twice", region)
		}
	}
	if _, err := namespace.ParseMaxTTL(); err != nil {
		return err
	}
	_, err := protocol.ParsePolicy(namespace.Policy)
	return err
}

// ValidateNamespaceReferences checks that the namespaces' groups and regions exist. Only their
// creation needs that, so Validate accepts tables that name a group which has since been removed.
func (c *Config) ValidateNamespaceReferences() error {
	groupsByRegion := c.listGroupsByRegion()
	for i, namespace := range c.Namespaces {
		if err := c.validateReferences(namespace, groupsByRegion); err != nil {
			return wrapTableError("namespace", i, namespace.Name, err)
		}
	}
	return nil
}

func (c *Config) validateReferences(namespace Namespace, groupsByRegion map[string][]string) error {
	switch {
	case namespace.Region != "" && len(groupsByRegion[namespace.Region]) == 0:
		return fmt.Errorf("region %.80q has no group", namespace.Region)
	case namespace.Region != "":
		return fmt.Errorf("group %.80q is not in region %q", namespace.Group, namespace.Region)
	case len(c.ListReplicas(namespace.Group)) == 0:
		return fmt.Errorf("group (%.80q) must be the group of a node", namespace.Group)
	}
	for _, region := range namespace.FailoverRegions {
		if len(groupsByRegion[region]) == 0 {
			return fmt.Errorf("failover_regions: region %.80q has no group", region)
		}
	}
	return nil
}

func (c *Config) validateAccess() error {
	if len(c.Access) > 0 && c.TLS.Directory == "" {
		return errors.New("[[access]] requires tls.directory, because identities come from client certificates")
	}
	for i, rule := range c.Access {
		if err := cmp.Or(validateIdentity(rule.Identity), validatePatterns(rule.Namespaces), validateRights(rule.Rights)); err != nil {
			return wrapTableError("access", i, rule.Identity, err)
		}
	}
	return nil
}

func validateIdentity(identity string) error {
	if err := pki.ValidateName(identity); err != nil && identity != Wildcard {
		return fmt.Errorf("identity must be %q or the name in a certificate: %w", Wildcard, err)
	}
	return nil
}

func validatePatterns(patterns []string) error {
	if len(patterns) == 0 {
		return fmt.Errorf("namespaces must not be empty; [%q] matches every namespace", Wildcard)
	}
	for _, pattern := range patterns {
		if err := protocol.ValidateNamespace(strings.TrimSuffix(pattern, Wildcard)); err != nil && pattern != Wildcard {
			return fmt.Errorf("namespaces: %.80q must be a name, or a prefix followed by %q: %w", pattern, Wildcard, err)
		}
	}
	return nil
}

func validateRights(rights []string) error {
	if len(rights) == 0 {
		return errors.New("rights must not be empty")
	}
	for _, right := range rights {
		if right != RightRead && right != RightLock && right != RightAdmin {
			return fmt.Errorf("rights: %.80q must be %q, %q or %q", right, RightRead, RightLock, RightAdmin)
		}
	}
	return nil
}

func (c *Config) validateLimits() error {
	isDefined := map[string]bool{}
	for i, limits := range c.Limits {
		err := cmp.Or(
			validateIdentity(limits.Identity),
			validateLimit("max_connections", limits.MaxConnections),
			validateLimit("max_requests_per_second", limits.MaxRequestsPerSecond),
			validateLimit("max_watches", limits.MaxWatches),
		)
		if isDefined[limits.Identity] {
			err = errors.New("identity already has limits")
		}
		if err != nil {
			return wrapTableError("limits", i, limits.Identity, err)
		}
		isDefined[limits.Identity] = true
	}
	return nil
}

func validateLimit(key string, limit int) error {
	if limit < 0 {
		return fmt.Errorf("%s (%d) must not be negative", key, limit)
	}
	return nil
}
