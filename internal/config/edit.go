package config

// Edits of a file's text. They keep its comments and layout, which Marshal would lose.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

var errUneditable = errors.New("only a UTF-8 file in which each node has a [[node]] header can be edited; edit it by hand")

// InsertReplacement returns text with a table for the node newName after that of oldName. It is a copy in which host
// replaces the host of the peer address, and newName replaces oldName as an element of the data directory.
func InsertReplacement(text []byte, oldName, newName, host string) ([]byte, error) {
	configuration, index, span, err := locateNode(text, oldName)
	if err != nil {
		return nil, err
	}
	node, err := configuration.Nodes[index].describeReplacement(newName, host)
	if err != nil {
		return nil, err
	}
	configuration.Nodes = slices.Insert(configuration.Nodes, index+1, node)
	if err := configuration.Validate(); err != nil {
		return nil, err
	}
	if node.PeerListenAddress == node.PeerAddress {
		node.PeerListenAddress = ""
	}
	table, err := toml.Marshal(map[string][]Node{"node": {node}})
	if err != nil {
		return nil, err
	}
	table = slices.Concat([]byte("\n"), table)
	if !bytes.HasSuffix(text[:span.end], []byte("\n")) {
		table = slices.Concat([]byte("\n"), table)
	}
	if bytes.Contains(text, []byte("\r\n")) {
		table = bytes.ReplaceAll(table, []byte("\n"), []byte("\r\n"))
	}
	return verifyEdit(slices.Concat(text[:span.end], table, text[span.end:]), configuration)
}

// DeleteNode returns text without the table of the node called name, and without the blank lines after it.
func DeleteNode(text []byte, name string) ([]byte, error) {
	configuration, index, span, err := locateNode(text, name)
	if err != nil {
		return nil, err
	}
	configuration.Nodes = slices.Delete(configuration.Nodes, index, index+1)
	return verifyEdit(slices.Concat(text[:span.start], bytes.TrimLeft(text[span.end:], "\r\n")), configuration)
}

func (n *Node) describeReplacement(name, host string) (Node, error) {
	node := *n
	oldHost, _, _ := net.SplitHostPort(n.PeerAddress)
	for _, address := range []*string{&node.PeerAddress, &node.PeerListenAddress, &node.ClientAddress, &node.HTTPAddress} {
		addressHost, port, _ := net.SplitHostPort(*address)
		if ip := net.ParseIP(addressHost); addressHost == oldHost {
			*address = net.JoinHostPort(host, port)
		} else if addressHost != "" && !ip.IsUnspecified() && !ip.IsLoopback() {
			return node, fmt.Errorf("node %q has addresses on the hosts %q and %q, so add the table of %q by hand", n.Name, oldHost, addressHost, name)
		}
	}
	elements := strings.Split(n.DataDirectory, "/")
	if index := slices.Index(elements, n.Name); index >= 0 {
		elements[index] = name
	}
	node.Name, node.DataDirectory = name, strings.Join(elements, "/")
	return node, nil
}

func verifyEdit(text []byte, expected *Config) ([]byte, error) {
	edited, err := Parse(text)
	if err == nil && !reflect.DeepEqual(edited, expected) {
		err = errUneditable
	}
	if err != nil {
		return nil, fmt.Errorf("the edited file: %w", err)
	}
	return text, nil
}

// textSpan covers whole lines.
type textSpan struct{ start, end int }

// locateNode returns the index of the node called name, and the lines from its header to its last value.
func locateNode(text []byte, name string) (configuration *Config, index int, span textSpan, err error) {
	if configuration, err = Parse(text); err != nil {
		return nil, 0, span, err
	}
	if index = slices.IndexFunc(configuration.Nodes, func(node Node) bool { return node.Name == name }); index < 0 {
		return nil, 0, span, fmt.Errorf("the file has no node %q", name)
	}
	spans := listNodeSpans(text)
	if len(spans) != len(configuration.Nodes) {
		return nil, 0, span, errUneditable
	}
	return configuration, index, spans[index], nil
}

func listNodeSpans(text []byte) (spans []textSpan) {
	body := bytes.TrimPrefix(text, []byte("\ufeff"))
	bodyOffset, isInNode := len(text)-len(body), false
	var parser unstable.Parser
	for parser.Reset(body); parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind != unstable.KeyValue {
			keys := expression.Key()
			keys.Next()
			if isInNode = expression.Kind == unstable.ArrayTable && bytes.EqualFold(keys.Node().Data, []byte("node")); isInNode {
				spans = append(spans, textSpan{start: bodyOffset + bytes.LastIndexByte(body[:keys.Node().Raw.Offset], '\n') + 1})
			}
		} else if isInNode {
			end := int(expression.Raw.Offset + expression.Raw.Length)
			spans[len(spans)-1].end = bodyOffset + end + cmp.Or(bytes.IndexByte(body[end:], '\n')+1, len(body)-end)
		}
	}
	return spans
}
