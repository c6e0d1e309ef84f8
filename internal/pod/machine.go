// Package pod has the work of the init container in a server's Kubernetes pod.
package pod

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// MachineIDAnnotation is the annotation of a Kubernetes node with which an operator identifies its machine.
const MachineIDAnnotation = "meridian/machine-id"

const (
	// lookupTimeout covers a pod network that starts after the pod, and a kubelet's first status report.
	lookupTimeout, requestTimeout = time.Minute, 5 * time.Second
	retryDelay                    = 500 * time.Millisecond
	maxNodeSize                   = 4 << 20
)

// ErrMachineUnknown reports that a node object has no ID that is certainly unique to this machine.
var ErrMachineUnknown = errors.New("the machine has no unique ID")

var errOtherBoot = fmt.Errorf("%w: the node object describes another boot", ErrMachineUnknown)

// firmwareUUIDPattern excludes /etc/machine-id, which has no hyphens. The kubelet reports that file
// if the firmware has no UUID, and a disk image can contain it.
var firmwareUUIDPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)

// placeholderUUIDSuffixes end the defaults that vendors have shipped in many machines, and common examples.
// Firmware reports the first three fields in either byte order, so only the last two are compared.
var placeholderUUIDSuffixes = []string{
	"0006-000700080009", "90ab-cddeefaabbcc", "0809-0a0b0c0d0e0f", "8899-aabbccddeeff", "0123-456789abcdef",
	"1234-123456789012", "1234-123456789abc", "1234-1234567890ab", "1234-567812345678", "1234-56789abcdef0",
	"a716-446655440000", "a456-426614174000", "a456-426655440000",
	"c04f202020", // Dell derives the UUID from the service tag, which is blank on a replaced board.
}

// minDistinctDigits rejects fillers, such as all zeros. A random UUID has fewer with a probability below 1e-9.
const minDistinctDigits = 6

// nodeObject is the part of a Kubernetes Node that identifies its machine.
type nodeObject struct {
	Metadata struct{ Annotations map[string]string }
	Status   struct {
		NodeInfo struct{ SystemUUID, BootID string }
	}
}

// getMachineID requires the object to describe the running kernel, because a new machine can take over a node's name.
func (n *nodeObject) getMachineID(bootID string) (string, error) {
	if n.Status.NodeInfo.BootID != bootID {
		return "", errOtherBoot
	}
	if id := strings.TrimSpace(n.Metadata.Annotations[MachineIDAnnotation]); id != "" {
		return id, nil
	}
	uuid := strings.ToLower(n.Status.NodeInfo.SystemUUID)
	digits := slices.Compact(slices.Sorted(slices.Values([]byte(strings.ReplaceAll(uuid, "-", "")))))
	isPlaceholder := slices.ContainsFunc(placeholderUUIDSuffixes, func(suffix string) bool { return strings.HasSuffix(uuid, suffix) })
	if !firmwareUUIDPattern.MatchString(uuid) || len(digits) < minDistinctDigits || isPlaceholder {
		return "", fmt.Errorf("%w: systemUUID (%q) is a placeholder or not from firmware, and the node has no annotation %s",
			ErrMachineUnknown, uuid, MachineIDAnnotation)
	}
	return uuid, nil
}

// NodeQuery locates the object of the Kubernetes node that runs this process.
type NodeQuery struct {
	// Address is the API server's HOST:PORT.
	Address string
	// CredentialsDirectory has ca.crt and token, as a service account's volume does.
	CredentialsDirectory string
	Name, BootID         string
}

// FetchMachineID returns the node's MachineIDAnnotation, or else the UUID of its firmware.
// That UUID is also in sysfs, but only root can read it there.
func (q NodeQuery) FetchMachineID(ctx context.Context) (string, error) {
	authorities, err := os.ReadFile(filepath.Join(q.CredentialsDirectory, "ca.crt"))
	if err != nil {
		return "", err
	}
	token, err := os.ReadFile(filepath.Join(q.CredentialsDirectory, "token"))
	if err != nil {
		return "", err
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorities)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}, DisableKeepAlives: true}
	client := &http.Client{Transport: transport, Timeout: requestTimeout}
	for deadline := time.Now().Add(lookupTimeout); ; time.Sleep(retryDelay) {
		node, err := q.fetchNode(ctx, client, strings.TrimSpace(string(token)))
		if err == nil {
			var id string
			if id, err = node.getMachineID(q.BootID); !errors.Is(err, errOtherBoot) {
				return id, err
			}
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return "", fmt.Errorf("read the Kubernetes node %q: %w", q.Name, err)
		}
	}
}

func (q NodeQuery) fetchNode(ctx context.Context, client *http.Client, token string) (*nodeObject, error) {
	target := "https://" + q.Address + "/api/v1/nodes/" + url.PathEscape(q.Name)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxNodeSize))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.500s", response.Status, body)
	}
	node := &nodeObject{}
	return node, json.Unmarshal(body, node)
}
