package reboots

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

var (
	replicaNames = []string{"a-1", "a-2", "a-3"}
	voterNames   = []string{"v-1", "v-2", "v-3"}
)

func listNodes() []config.Node {
	return []config.Node{
		{Name: "a-1", Region: "a", Group: "a"}, {Name: "a-2", Region: "a", Group: "a"}, {Name: "a-3", Region: "a", Group: "a"},
		{Name: "b-1", Region: "b", Group: "b"},
		{Name: "v-1", Region: "a", Voter: true}, {Name: "v-2", Region: "b", Voter: true}, {Name: "v-3", Region: "w", Voter: true, Witness: true},
	}
}

func startRecordedCluster(t *testing.T) *cluster {
	t.Parallel()
	c := startCluster(t, meridianBinary, listNodes())
	c.checker.waitForRecord(c.machines...)
	time.Sleep(2 * time.Second)
	c.saveImage("first", c.machines...)
	return c
}

// moveNodes replaces the machine of each of nodes in turn with one that has a copy of its disk.
func (c *cluster) moveNodes(nodes ...string) {
	for _, original := range c.getMachines(nodes...) {
		c.cutPower(original)
		successor := c.cloneMachine(original, "disk")
		c.start(successor)
		c.checker.waitForRecord(successor)
		time.Sleep(2 * time.Second)
	}
}

func (c *cluster) replaceMember(oldName, newName string) {
	node := c.getMachines(oldName)[0].Node
	flag := "--group=" + node.Group
	if node.Voter {
		flag = "--global"
	}
	c.issueCertificate(newName)
	c.setNodes(append(slices.Clone(c.nodes), config.Node{Name: newName, Region: node.Region, Group: node.Group, Voter: node.Voter, Witness: node.Witness}))
	added := c.addMachine(newName)
	c.start(added)
	c.retryCommand("member", "add", newName, flag)
	c.checker.waitForRecord(added)
	c.retryCommand("member", "remove", oldName, flag)
	c.cutPower(c.getMachines(oldName)...)
	c.setNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(node config.Node) bool { return node.Name == oldName }))
	time.Sleep(2 * time.Second)
}

// Two of three members are replaced. The first three machines boot from images, and the others then change sides.
func TestOldMachinesBesideSuccessors(t *testing.T) {
	t.Parallel()
	for _, tier := range []string{"replicas", "voters"} {
		for _, change := range []string{"move", "replace"} {
			for _, third := range []string{"reverted", "serving"} {
				t.Run(tier+"-"+change+"-"+third, func(t *testing.T) {
					c := startRecordedCluster(t)
					names, others := replicaNames, c.getMachines("b-1", "v-1", "v-2", "v-3")
					if tier == "voters" {
						names, others = voterNames, c.getMachines("b-1", "a-1", "a-2", "a-3")
					}
					old := c.getMachines(names...)
					if change == "move" {
						c.moveNodes(names[:2]...)
					} else {
						c.replaceMember(names[0], names[0]+"n")
						c.replaceMember(names[1], names[1]+"n")
					}
					if third == "serving" {
						old = old[:2]
					}
					c.revertDisks("first", old...)
					c.setSide(1, slices.Concat(old, others)...)
					c.start(old...)
					c.checker.observeSides(40 * time.Second)
					c.setSide(0, others...)
					c.checker.observeSides(35 * time.Second)
					c.setSide(0, c.machines...)
					c.checker.observeSides(15 * time.Second)
				})
			}
		}
	}
}

// One node's successor and one reverted member have the voters. The original and the third member serve.
func TestCloneBesideItsOriginal(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{replicaNames, voterNames} {
		t.Run(names[0], func(t *testing.T) {
			c := startRecordedCluster(t)
			old := c.getMachines(names...)
			others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(old, m) })
			c.revertDisks("first", old[1])
			clone := c.cloneMachine(old[0], "first")
			c.setSide(1, append(others, clone, old[1])...)
			c.start(clone, old[1])
			c.checker.observeSides(35 * time.Second)
			c.setSide(0, others...)
			c.checker.observeSides(15 * time.Second)
			c.cutPower(clone)
			c.setSide(0, c.machines...)
			c.checker.waitForGrants(0, time.Minute, namespaces...)
		})
	}
}

func drawSubset(random *rand.Rand, machines []*machine, probability float64) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(*machine) bool { return random.Float64() >= probability })
}

// Two members return to images as soon as the directory has the new machine of one, which is usually still pending.
func TestRebootDuringAMove(t *testing.T) {
	t.Parallel()
	for _, seed := range getSeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := startRecordedCluster(t), rand.New(rand.NewPCG(seed, 1))
			names := [][]string{replicaNames, voterNames}[seed%2]
			old := c.getMachines(names...)
			others := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(old, m) })
			c.setSide(1, old[0])
			clone := c.cloneMachine(old[0], "first")
			c.start(clone)
			deadline := time.Now().Add(10 * time.Second)
			var entry *meridianv1.RecordedMachine
			for entry.GetId() != clone.getMachineID() && time.Now().Before(deadline) {
				entry = c.checker.readEntry(clone)
			}
			time.Sleep(time.Duration(random.IntN(3)*random.IntN(100)) * time.Millisecond)
			c.setSide(1, others...)
			c.revertDisks("first", old[:2]...)
			c.logStep("entry: %v", entry)
			c.setSide(1, old[1])
			c.start(old[:2]...)
			c.checker.observeSides(30 * time.Second)
			c.setSide(0, others...)
			c.checker.observeSides(15 * time.Second)
			c.cutPower(old[0])
			c.setSide(0, c.machines...)
			c.checker.waitForGrants(0, time.Minute, namespaces...)
		})
	}
}

func TestRandomReboots(t *testing.T) {
	t.Parallel()
	for _, seed := range getSeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random := startRecordedCluster(t), rand.New(rand.NewPCG(seed, 2))
			c.injectRandomFaults(random, 130*time.Second)
		})
	}
}

// injectRandomFaults gives at most one name of each tier a second machine.
func (c *cluster) injectRandomFaults(random *rand.Rand, duration time.Duration) {
	images := []string{"first"}
	cloned := []string{replicaNames[random.IntN(3)], voterNames[random.IntN(3)]}
	for _, original := range c.getMachines(cloned...) {
		clone := c.cloneMachine(original, "first")
		c.copyDirectory(clone.getPath("first"), clone.getPath("disk"))
	}
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		switch random.IntN(8) {
		case 0:
			images = append(images, fmt.Sprint("image-", len(images)))
			c.saveImage(images[len(images)-1], c.machines...)
			continue
		case 1, 2, 3:
			tier := [][]string{replicaNames, replicaNames, voterNames, slices.Concat(replicaNames, voterNames, []string{"b-1"})}[random.IntN(4)]
			rebooted := slices.DeleteFunc(drawSubset(random, c.machines, 0.7), func(m *machine) bool { return !slices.Contains(tier, m.Name) })
			c.cutPower(rebooted...)
			c.revertDisks(images[random.IntN(len(images))], drawSubset(random, rebooted, 0.7)...)
			c.start(rebooted...)
		case 4, 5:
			isolated := drawSubset(random, c.machines, 0.35)
			c.setSide(0, slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(isolated, m) })...)
			c.setSide(1, isolated...)
		case 6:
			pair := c.listMachines(cloned[random.IntN(2)])
			index := random.IntN(2)
			c.setSide(0, pair[index])
			c.setSide(1, pair[1-index])
			c.start(pair...)
		case 7:
			c.setSide(0, c.machines...)
		}
		c.checker.observeSides([]time.Duration{100, 700, 2000, 5000, 12000, 16000}[random.IntN(6)] * time.Millisecond)
	}
}

// Some nodes are upgraded when a majority reboots. All are upgraded later, and return to images from the previous release.
func TestRebootDuringAnUpgrade(t *testing.T) {
	previousBinary := clustertest.BuildRelease(t, clustertest.PreviousRelease)
	t.Parallel()
	for _, seed := range getSeeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t, previousBinary, listNodes()), rand.New(rand.NewPCG(seed, 3))
			time.Sleep(2 * time.Second)
			c.saveImage("first", c.machines...)
			rebootIndex := 3 + random.IntN(4)
			for index, machineIndex := range random.Perm(len(c.machines)) {
				m := c.machines[machineIndex]
				c.kill(m)
				m.binary = meridianBinary
				c.start(m)
				time.Sleep(time.Duration(300+random.IntN(1500)) * time.Millisecond)
				if index == rebootIndex {
					rebooted := c.getMachines([][]string{replicaNames[:2], voterNames[:2], {"a-1", "a-2", "v-1", "v-2"}}[seed%3]...)
					c.cutPower(rebooted...)
					c.revertDisks("first", drawSubset(random, rebooted, 0.5)...)
					c.start(rebooted...)
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
				}
			}
			c.checker.waitForGrants(0, 100*time.Second, namespaces...)
			c.checker.waitForRecord(c.machines...)
			time.Sleep(2 * time.Second)
			tier := c.getMachines([][]string{replicaNames, voterNames}[seed/3%2]...)
			c.setSide(1, tier[2])
			c.revertDisks("first", tier[:2]...)
			c.start(tier[:2]...)
			c.checker.observeSides(25 * time.Second)
			c.setSide(0, tier[2])
			c.checker.waitForGrants(0, 100*time.Second, namespaces...)
		})
	}
}

// The voters' first machines all answer. Some groups then reach only their successors.
func TestGroupsChangeBetweenTwoSetsOfVoters(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"all", "a", "b", "a-rebooted", "a-reverted", "all-reverted", "b-reverted"} {
		t.Run(variant, func(t *testing.T) {
			c := startRecordedCluster(t)
			old, groups := c.getMachines(voterNames...), c.getMachines("b-1", "a-1", "a-2", "a-3")
			c.moveNodes(voterNames[:2]...)
			c.saveImage("second", groups...)
			c.revertDisks("first", old...)
			c.setSide(1, slices.Concat(old, groups)...)
			c.start(old...)
			c.checker.observeSides(40 * time.Second)
			selected, fault, _ := strings.Cut(variant, "-")
			returning := map[string][]*machine{"all": groups, "a": groups[1:], "b": groups[:1]}[selected]
			switch fault {
			case "rebooted":
				c.cutPower(returning...)
			case "reverted":
				c.revertDisks("second", returning...)
			}
			c.setSide(0, returning...)
			c.start(returning...)
			c.checker.observeSides(40 * time.Second)
		})
	}
}

// The first machines of group a all answer, while the voters recover from a power failure or a restore.
func TestFirstMachinesInAGlobalRecovery(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"current", "second", "first", "current-b", "first-b"} {
		t.Run(variant, func(t *testing.T) {
			c := startRecordedCluster(t)
			old, voters, peer := c.getMachines(replicaNames...), c.getMachines(voterNames...), c.getMachines("b-1")
			c.moveNodes(replicaNames[:2]...)
			c.saveImage("second", voters...)
			c.retryCommand("namespace", "create", "orders", "--region", "b")
			time.Sleep(time.Second)
			image, isPeerRebooted := strings.CutSuffix(variant, "-b")
			if c.cutPower(voters...); image != "current" {
				c.revertDisks(image, voters...)
			}
			if isPeerRebooted {
				c.cutPower(peer...)
			}
			c.revertDisks("first", old...)
			c.setSide(1, slices.Concat(old, voters, peer)...)
			c.start(slices.Concat(old, voters, peer)...)
			c.checker.observeSides(35 * time.Second)
			c.attestAdvisedNodes(c.getMachines(replicaNames[:2]...))
		})
	}
}

func TestSuccessorsOfVotersAreAttested(t *testing.T) {
	c := startRecordedCluster(t)
	old, groups := c.getMachines(voterNames...), c.getMachines("b-1", "a-1", "a-2", "a-3")
	c.moveNodes(voterNames[:2]...)
	c.revertDisks("first", old...)
	c.setSide(1, slices.Concat(old, groups)...)
	c.start(old...)
	c.checker.observeSides(12 * time.Second)
	c.attestAdvisedNodes(c.getMachines(voterNames[:2]...))
}

// attestAdvisedNodes stops successors, and runs the attestation that status advises on side 1.
func (c *cluster) attestAdvisedNodes(successors []*machine) {
	c.cutPower(successors...)
	status, _ := c.runCommand(1, "status")
	advice := regexp.MustCompile("`meridian (attest stopped [^`]+)`").FindStringSubmatch(status)
	require.NotNil(c.t, advice, status)
	output, err := c.runCommand(1, strings.Fields(advice[1])...)
	require.NoError(c.t, err, output)
	c.logStep("meridian %s", advice[1])
	time.Sleep(15 * time.Second) // The old log's grants have ended, so the next ones follow the recovery.
	c.checker.waitForGrants(1, time.Minute, namespaces...)
}
