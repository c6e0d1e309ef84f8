package s3fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

// absentETag is the condition that an object does not exist.
const absentETag = ""

// errConflict reports a write whose condition was false. The write can still have taken effect,
// because the SDK or a proxy repeats a request whose response was lost.
var errConflict = errors.New("another write has changed the object")

type object struct {
	store       *s3.Client
	bucket, key string
}

func (o object) String() string { return "s3://" + o.bucket + "/" + o.key }

func (o object) readData(ctx context.Context) (data []byte, etag string, err error) {
	output, err := o.store.GetObject(ctx, &s3.GetObjectInput{Bucket: &o.bucket, Key: &o.key})
	if err != nil {
		return nil, "", fmt.Errorf("read %s: %w", o, err)
	}
	defer output.Body.Close()
	if data, err = io.ReadAll(output.Body); err != nil {
		return nil, "", fmt.Errorf("read %s: %w", o, err)
	}
	if etag = aws.ToString(output.ETag); etag == absentETag {
		return nil, "", fmt.Errorf("read %s: the response has no ETag", o)
	}
	return data, etag, nil
}

// writeIf stores data if the object has etag, and returns its new ETag.
func (o object) writeIf(ctx context.Context, etag string, data []byte) (string, error) {
	input := &s3.PutObjectInput{Bucket: &o.bucket, Key: &o.key, Body: bytes.NewReader(data), ContentType: new("application/json")}
	if etag == absentETag {
		input.IfNoneMatch = new("*")
	} else {
		input.IfMatch = &etag
	}
	output, err := o.store.PutObject(ctx, input)
	if failure, ok := errors.AsType[smithy.APIError](err); ok && (failure.ErrorCode() == "PreconditionFailed" || failure.ErrorCode() == "ConditionalRequestConflict") {
		return "", errConflict
	} else if err != nil {
		return "", fmt.Errorf("write %s: %w", o, err)
	}
	return aws.ToString(output.ETag), nil
}
