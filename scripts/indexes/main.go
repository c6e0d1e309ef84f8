// Command indexes writes the indexes of the known issues and the journal from the files beside them.
// It runs in the repository's root.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
)

func main() {
	for _, index := range indexes {
		text, err := index.render(os.DirFS("."))
		if err == nil {
			err = os.WriteFile(filepath.Join(index.directory, indexName), []byte(text), 0o600)
		}
		if err != nil {
			log.Fatal(fmt.Errorf("write the index of %s: %w", index.directory, err))
		}
	}
}
