package config

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeTOML decodes data strictly. Its errors give the line.
func decodeTOML(data []byte, file *document) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return fmt.Errorf("decode text: %w", err)
	}
	err = toml.NewDecoder(bytes.NewReader(lowerCaseKeys(text))).DisallowUnknownFields().Decode(file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %.80q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		lines := bytes.Split(text, []byte("\n"))
		content, message := lines[min(max(line, 1), len(lines))-1], describeDecodeError(invalid)
		// The decoder prints only the first byte of a character.
		character, _ := utf8.DecodeRune(content[min(max(column-1, 0), len(content)):])
		if character >= utf8.RuneSelf && character != utf8.RuneError {
			message = strings.Replace(message, fmt.Sprintf("%#U", string(character)[0]), fmt.Sprintf("%#U", character), 1)
		}
		return fmt.Errorf("line %d (%#.80q): %s", line, bytes.Trim(content, " \t\r"), message)
	}
	return err
}

// expectedTypes translates the Go types that end the decoder's messages. The first match applies.
var expectedTypes = []struct{ pattern, description string }{
	{`timingTable\.\w+ of type string`, `a duration in quotes, such as "15s"`},
	{`\[\]string`, `an array of strings, such as ["a", "b"]`},
	{`string`, "a string in quotes"},
	{`bool`, "true or false"},
	{`Drift|float64`, "a number, such as 0.1"},
	{`int\d*`, "an integer from 0 to the key's limit"},
	{`\[\]\S+|slice`, "an array"},
	{``, "a single table"},
}

func describeDecodeError(err *toml.DecodeError) string {
	message := strings.TrimPrefix(err.Error(), "toml: ")
	for _, expected := range expectedTypes {
		if regexp.MustCompile(`cannot (decode TOML|store|be stored) .*(` + expected.pattern + `)$`).MatchString(message) {
			return "expected " + expected.description
		}
	}
	return message
}

// lowerCaseKeys returns text with every key in lower case. The decoder ignores
// case when it matches fields but not when it detects duplicates, so without this
// step "Name" would silently override "name".
func lowerCaseKeys(text []byte) []byte {
	result := bytes.Clone(text)
	var visitNode func(node *unstable.Node)
	visitNode = func(node *unstable.Node) {
		if node.Kind == unstable.Key {
			key := result[node.Raw.Offset:][:node.Raw.Length]
			if lower := bytes.ToLower(key); len(lower) == len(key) {
				copy(key, lower)
			}
		}
		for children := node.Children(); children.Next(); {
			visitNode(children.Node())
		}
	}
	// A syntax error ends the loop, and the decoder then reports it.
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		visitNode(parser.Expression())
	}
	return result
}
