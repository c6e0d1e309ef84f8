package repository_test

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	// relativeLinkPattern captures the path and the anchor.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^\s():#]*)(?:#([^\s()]+))?\)`)
)

func TestRelativeLinksResolve(t *testing.T) {
	documents := readFiles(t, ".md")
	for documentPath, text := range documents {
		documents[documentPath] = codeBlockPattern.ReplaceAllString(text, "")
	}
	for documentPath, text := range documents {
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(text, -1) {
			targetPath, anchor := documentPath, link[2]
			if link[1] != "" {
				targetPath = path.Join(path.Dir(documentPath), link[1])
			}
			_, err := fs.Stat(repository, targetPath)
			if assert.NoError(t, err, "a link in %s", documentPath) && anchor != "" {
				assert.Contains(t, listAnchors(documents[targetPath]), anchor, "a link from %s to %s", documentPath, targetPath)
			}
		}
	}
}

func listAnchors(text string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}
