package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxConcurrentCreations hides the WAN round trips of a request.
	maxConcurrentCreations = 4
	// maxCreationSize keeps the names in that many requests within the delay that a gateway's rate limit allows.
	maxCreationSize = 8 << 10
	// maxNameFileSize exceeds protocol.MaxNamespaceCount names of the greatest length.
	maxNameFileSize = 8 << 20
)

func newNamespaceCreateCommand() *cobra.Command {
	var settings meridianv1.CreateNamespace
	command := &cobra.Command{
		Use:   "create NAMESPACE...|--from-file FILE",
		Short: "Create namespaces, and wait until they serve",
		Long: `Create namespaces with the same settings. If one of them exists, none is created, unless
--skip-existing is set. That flag also completes an interrupted command.`,
	}
	flags := command.Flags()
	flags.StringVar(&settings.Region, "region", "", "region that owns the namespace (default: the gateway's)")
	flags.StringVar(&settings.Group, "group", "", "group that owns the namespace")
	flags.StringSliceVar(&settings.FailoverRegions, "failover", nil, "regions that may take it over, in order of preference (default: all, nearest first)")
	policy := flags.String("policy", "", "any-peer, majority, fast or pinned (default: any-peer with three or more regions, else majority)")
	maxTTL := flags.String("max-ttl", defaultMaxTTL, "longest TTL of a session: "+maxTTLRange)
	retention := flags.String("history", noHistory, "record its grants for this long, such as 24h or 30d")
	historySize := flags.String("history-size", "", historySizeUsage)
	path := flags.String("from-file", "", "file with one name on each line, or - for standard input")
	skipsExisting := flags.Bool("skip-existing", false, "leave a namespace that exists as it is")
	command.MarkFlagsMutuallyExclusive("region", "group")
	command.Args = func(command *cobra.Command, args []string) error {
		if *path != "" {
			return cobra.NoArgs(command, args)
		}
		return cobra.MinimumNArgs(1)(command, args)
	}
	return bindClient(command, residualTimeout, func(ctx context.Context, call *invocation) (err error) {
		names := call.args
		if *path != "" {
			if names, err = readNames(*path, command.InOrStdin()); err != nil {
				return &exitError{exitUsage, err}
			}
		}
		if settings.Policy, err = protocol.ParsePolicy(*policy); err != nil {
			return &exitError{exitUsage, err}
		}
		if settings.History, err = parseHistorySettings(*retention, *historySize); err != nil {
			return err
		}
		for _, name := range names {
			if settings.MaxTtlMs, err = parseMaxTTL(name, *maxTTL); err != nil {
				return err
			}
		}
		if settings.Region == "" && settings.Group == "" {
			settings.Region = call.Region()
		}
		if len(names) > 1 || *skipsExisting {
			return createManyNamespaces(ctx, call, &settings, names, *skipsExisting)
		}
		current, err := createNamespaces(ctx, call, &settings, names)
		if err != nil {
			return err
		}
		return waitUntilServing(ctx, call, current, names[0])
	})
}

func readNames(path string, input io.Reader) ([]string, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	data, err := io.ReadAll(io.LimitReader(input, maxNameFileSize+1))
	var names []string
	for line := range strings.Lines(strings.TrimPrefix(string(data), "\uFEFF")) {
		if name := strings.TrimSpace(line); name != "" {
			names = append(names, name)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxNameFileSize:
		return nil, fmt.Errorf("--from-file (%s) must not exceed %d bytes", path, maxNameFileSize)
	case len(names) == 0:
		return nil, fmt.Errorf("--from-file (%s) has no name", path)
	}
	return names, nil
}

// createNamespaces sends one request, and returns a directory in which the first of names has an owner.
func createNamespaces(ctx context.Context, call *invocation, settings *meridianv1.CreateNamespace, names []string) (*meridianv1.Directory, error) {
	creation := settings.CloneVT()
	creation.Name, creation.AdditionalNames = names[0], names[1:]
	response, err := call.requestChange(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}}, moveStartTimeout)
	if err != nil {
		return nil, err
	}
	return waitForResidualValidity(ctx, call, response.Directory, creation.Name)
}

// selectNewNames rejects what would make a request fail after earlier ones have succeeded.
func selectNewNames(current *meridianv1.Directory, names []string, skipsExisting bool) ([]string, error) {
	isExisting := func(name string) bool { return directory.FindNamespace(current, name) != nil }
	if index := slices.IndexFunc(names, isExisting); index >= 0 && !skipsExisting {
		return nil, fmt.Errorf("%w: nothing was created, because namespace %q already exists; to create the others, add --skip-existing", client.ErrAlreadyExists, names[index])
	}
	newNames := slices.DeleteFunc(slices.Sorted(slices.Values(names)), isExisting)
	existingCount := len(slices.DeleteFunc(slices.Clone(current.GetNamespaces()), (*meridianv1.Namespace).GetDeleted))
	if existingCount+len(newNames) > protocol.MaxNamespaceCount {
		return nil, fmt.Errorf("%w: nothing was created, because %d existing and %d new namespaces exceed the limit of %d",
			client.ErrResourceExhausted, existingCount, len(newNames), protocol.MaxNamespaceCount)
	}
	return newNames, nil
}

func createManyNamespaces(ctx context.Context, call *invocation, settings *meridianv1.CreateNamespace, names []string, skipsExisting bool) error {
	if err := protocol.ValidateNamespaceList(names); err != nil {
		return &exitError{exitUsage, err}
	}
	current, err := readDirectory(ctx, call)
	if err != nil {
		return err
	}
	newNames, err := selectNewNames(current, names, skipsExisting)
	if err != nil {
		return err
	}
	var createdCount atomic.Int64
	var hasFailed atomic.Bool // A failure cancels no request in progress, whose outcome would be unknown.
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentCreations)
	longest := slices.MaxFunc(names, func(a, b string) int { return len(a) - len(b) })
	for batch := range slices.Chunk(newNames, min(protocol.MaxNamespacesPerCreation, maxCreationSize/len(longest))) {
		requests.Go(func() error {
			if hasFailed.Load() {
				return nil
			}
			if _, err := createNamespaces(ctx, call, settings, batch); err != nil {
				hasFailed.Store(true)
				return err
			}
			createdCount.Add(int64(len(batch)))
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return fmt.Errorf("%w\n%d of %d namespaces are known to be created. To continue, add --skip-existing", err, createdCount.Load(), len(newNames))
	}
	if err := waitUntilAllServe(ctx, call, newNames); err != nil {
		return err
	}
	return call.printResult("namespaces created: %d; already present: %d", len(newNames), len(names)-len(newNames))
}

// waitUntilAllServe probes the newest of names in each group. A group applies directories in order, so it then has the others.
func waitUntilAllServe(ctx context.Context, call *invocation, names []string) error {
	current, err := readDirectory(ctx, call)
	newestByGroup := map[string]*meridianv1.Namespace{}
	for _, name := range names {
		if namespace := directory.FindNamespace(current, name); namespace != nil && namespace.TableId >= newestByGroup[namespace.Group].GetTableId() {
			newestByGroup[namespace.Group] = namespace
		}
	}
	for _, namespace := range newestByGroup {
		if err == nil {
			err = probeUntilServing(ctx, call, namespace.Name)
		}
	}
	return err
}
