package protocol

import (
	"iter"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// PageReader returns one page of a listing. The first page has the empty token.
type PageReader func(pageToken string) (*meridianv1.ListPage, error)

// FlattenPages yields the items of every page. An error ends the sequence.
func FlattenPages[Item any](readPage PageReader, getItems func(*meridianv1.ListPage) []*Item) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		for pageToken := ""; ; {
			page, err := readPage(pageToken)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range getItems(page) {
				if !yield(item, nil) {
					return
				}
			}
			if pageToken = page.GetNextPageToken(); pageToken == "" {
				return
			}
		}
	}
}
