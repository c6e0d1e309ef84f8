package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	editedHead = "cluster = \"c\" # Kept.\n\n"
	oldTable   = `[[Node]] # The old one.
name = "old"
region = "r"
group = "g"
additional_groups = [
  "h", # [[node]]
]
peer_address = "10.0.0.1:7400"
client_address = ":7401"
http_address = "10.0.0.1:7402"
data_directory = "/var/lib/old/older" # Its disk.
`
	newTable = `[[node]]
name = 'new'
region = 'r'
group = 'g'
additional_groups = ['h']
peer_address = '[fd00::6]:7400'
client_address = ':7401'
http_address = '[fd00::6]:7402'
data_directory = '/var/lib/new/older'
`
	editedTail = `
# The voter.
[[node]]
name = "voter"
region = "r"
voter = true
peer_address = "10.0.0.2:7400"
data_directory = "voter"`
)

func TestEditsKeepTheRestOfTheFile(t *testing.T) {
	for name, encode := range map[string]func(string) string{
		"plain":        func(text string) string { return text },
		"BOM and CRLF": func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") },
	} {
		text, err := InsertReplacement([]byte(encode(editedHead+oldTable+editedTail)), "old", "new", "fd00::6")
		require.NoError(t, err, name)
		require.Equal(t, encode(editedHead+oldTable+"\n"+newTable+editedTail), string(text), name)
		text, err = DeleteNode(text, "old")
		require.NoError(t, err, name)
		require.Equal(t, encode(editedHead+newTable+editedTail), string(text), name)

		text, err = InsertReplacement(text, "voter", "voter-2", "10.0.0.3") // The file has no final line break.
		require.NoError(t, err, name)
		_, err = DeleteNode(text, "voter")
		require.NoError(t, err, name)
	}
}

func TestEditNamesWhatItCannotDo(t *testing.T) {
	const file = editedHead + oldTable + editedTail
	const inline = `cluster = "c"
node = [{name = "old", region = "r", group = "g", voter = true, peer_address = "a:1", data_directory = "d"}]`
	for _, test := range []struct{ text, oldName, newName, host, expected string }{
		{file, "missing", "new", "b", `no node "missing"`},
		{file, "old", "voter", "b", "name is used"},
		{file, "old", "New Node", "b", "name"},
		{file, "old", "new", "10.0.0.2", "is also that of node"},
		{file, "old", "new", "b:7400", "HOST:PORT"},
		{strings.Replace(file, `":7401"`, `"10.9.9.9:7401"`, 1), "old", "new", "b", "by hand"},
		{inline, "old", "new", "b", "by hand"},
	} {
		_, err := InsertReplacement([]byte(test.text), test.oldName, test.newName, test.host)
		require.ErrorContains(t, err, test.expected)
	}
}
