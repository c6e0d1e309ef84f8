package result

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// fileFormat is the gzip header comment of a result file, whose content is a
// gob-encoded Result.
const fileFormat = "meridian-bench result 1"

// WriteFile stores the result at path.
func (r *Result) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	compressor.Comment = fileFormat
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

// MergeFiles reads and merges the result files of one run. paths is not empty.
func MergeFiles(paths []string) (*Result, error) {
	var merged *Result
	for _, path := range paths {
		result, err := readFile(path)
		if merged == nil {
			merged = result
		} else if err == nil {
			err = merged.Merge(result)
		}
		if err != nil {
			return nil, fmt.Errorf("result file %s: %w", path, err)
		}
	}
	return merged, nil
}

func readFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	if decompressor.Comment != fileFormat {
		return nil, fmt.Errorf("format is %q, expected %q", decompressor.Comment, fileFormat)
	}
	var result Result
	if err := gob.NewDecoder(decompressor).Decode(&result); err != nil {
		return nil, err
	}
	_, err = io.Copy(io.Discard, decompressor) // Reading to the end verifies the checksum.
	return &result, err
}
