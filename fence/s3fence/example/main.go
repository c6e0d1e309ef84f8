// Command example publishes reports through a fenced manifest, and shows a stale holder being rejected.
// It reads the variables that `meridian dev env` prints, and AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/s3fence"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

func main() {
	err := errors.New("usage: example create|publish ENDPOINT_URL BUCKET")
	if len(os.Args) == 4 && (os.Args[1] == "create" || os.Args[1] == "publish") {
		err = runExample(context.Background(), os.Args[1], os.Args[2], os.Args[3])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "example:", err)
		os.Exit(1)
	}
}

func runExample(ctx context.Context, command, endpointURL, bucket string) error {
	store := s3.New(s3.Options{
		BaseEndpoint: &endpointURL, Region: os.Getenv("AWS_REGION"), UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}, nil
		}),
	})
	location := s3fence.Location{Bucket: bucket, Key: "example/manifest.json", Lock: "us-east/reports"}
	if command == "create" {
		_, err := s3fence.Create(ctx, store, location)
		return err
	}
	manifest, err := s3fence.Open(ctx, store, location)
	if err != nil {
		return err
	}
	meridian, err := fenceexample.Connect(ctx)
	if err != nil {
		return err
	}
	defer meridian.Close()
	return fenceexample.ShowLateWrite(ctx, meridian, location.Lock, func(claim fence.Claim) error {
		key := "example/reports/" + rand.Text()
		if _, err := store.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("a report")}); err != nil {
			return err
		}
		return manifest.Update(ctx, claim, func(json.RawMessage) (json.RawMessage, error) { return json.Marshal(key) })
	})
}
