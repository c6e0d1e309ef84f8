// Command indexes writes the indexes of the known issues and the journal from the files beside them, and the
// README's list of known issues. It runs in the repository's root.
package main

import (
	"log"
	"os"
)

func main() {
	textsByPath, err := renderFiles(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	for filePath, text := range textsByPath {
		if err := os.WriteFile(filePath, []byte(text), 0o600); err != nil {
			log.Fatal(err)
		}
	}
}
