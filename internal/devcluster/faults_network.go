package devcluster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// Partition puts sites on one side, and cuts them off from every other site in
// both directions. Cuts accumulate until Heal. Clients are not affected: they
// connect to their gateways directly.
func (c *Cluster) Partition(sites ...string) error {
	if err := c.validateSites(sites...); err != nil {
		return err
	}
	for _, other := range c.listOtherSites(sites...) {
		for _, site := range sites {
			c.network.Link(site, other).Cut()
			c.network.Link(other, site).Cut()
		}
	}
	return nil
}

// Cut silently stops the traffic between two sites.
func (c *Cluster) Cut(first, second string) error {
	if err := c.CutOneWay(first, second); err != nil {
		return err
	}
	return c.CutOneWay(second, first)
}

// CutOneWay silently stops what one site sends to another. Open connections
// still carry the opposite direction; new ones cannot complete a handshake.
func (c *Cluster) CutOneWay(from, to string) error {
	err := c.validateSites(from, to)
	if err == nil {
		c.network.Link(from, to).Cut()
	}
	return err
}

// Slow applies conditions to both directions between two sites, in place of
// earlier ones. conditions.Delay is added to the link's normal delay. An empty
// second stands for every other site.
func (c *Cluster) Slow(first, second string, conditions wanproxy.Conditions) error {
	others := []string{second}
	if second == "" {
		others = c.listOtherSites(first)
	}
	if err := c.validateSites(append([]string{first}, others...)...); err != nil {
		return err
	}
	if err := conditions.Validate(); err != nil {
		return err
	}
	for _, other := range others {
		c.setConditions(first, other, conditions)
		c.setConditions(other, first, conditions)
	}
	return nil
}

// Heal ends every cut and restores every link's normal conditions.
func (c *Cluster) Heal() {
	sites := c.ListSites()
	for _, from := range sites {
		for _, to := range sites {
			c.setConditions(from, to, wanproxy.Conditions{})
			c.network.Link(from, to).Restore()
		}
	}
}

func (c *Cluster) setConditions(from, to string, conditions wanproxy.Conditions) {
	conditions.Delay += c.options.getOneWayDelay(from, to)
	c.network.Link(from, to).SetConditions(conditions)
}

func (c *Cluster) listOtherSites(sites ...string) []string {
	return slices.DeleteFunc(c.ListSites(), func(site string) bool { return slices.Contains(sites, site) })
}

func (c *Cluster) validateSites(sites ...string) error {
	known := c.ListSites()
	for index, site := range sites {
		if !slices.Contains(known, site) {
			return fmt.Errorf("unknown region %q: expected one of %s", site, strings.Join(known, ", "))
		}
		if slices.Contains(sites[:index], site) {
			return fmt.Errorf("region %q is given twice", site)
		}
	}
	return nil
}
