package protocol

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// maxDecompressedSize exceeds the size of a directory at all of its limits.
const maxDecompressedSize = 32 << 20

// CompressResponse returns AdminResponse.compressed_response for an encoded response.
func CompressResponse(message []byte) ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(message)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

// DecompressResponse returns the valid compressed response that response encloses, or else response.
func DecompressResponse(response *meridianv1.Response) *meridianv1.Response {
	if len(response.Admin.GetCompressedResponse()) == 0 {
		return response
	}
	reader, err := gzip.NewReader(bytes.NewReader(response.Admin.CompressedResponse))
	if err != nil {
		return response
	}
	enclosed := new(meridianv1.Response)
	message, err := io.ReadAll(io.LimitReader(reader, maxDecompressedSize))
	if err != nil || len(message) == maxDecompressedSize || enclosed.UnmarshalVT(message) != nil {
		return response
	}
	enclosed.Id = response.Id // A host agent translates only the outer ID.
	return enclosed
}
