package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/logfence"
	"github.com/cinderholt/meridian/internal/fenceexample"
)

const orderLock, orderStream = "us-east/orders", "example:orders"

// runLogExample uses a Redis stream whose IDs are 0-1, 0-2 and so on, so that they are consecutive offsets.
func runLogExample(ctx context.Context, meridian *client.Client, redisURL string) error {
	options, err := redis.ParseURL(redisURL)
	if err != nil {
		return err
	}
	store := redis.NewClient(options)
	defer store.Close()

	var filter logfence.Filter
	filter.SkipTo(1)
	return fenceexample.ShowLateWrite(ctx, meridian, orderLock, func(claim fence.Claim) error {
		values := []string{fence.HeaderName, fence.FormatHeader(orderLock, claim), "order", "buy 100 AAPL"}
		id, err := store.XAdd(ctx, &redis.XAddArgs{Stream: orderStream, ID: "0-*", Values: values}).Result()
		if err != nil {
			return err
		}
		return readOrders(ctx, store, &filter, id)
	})
}

// readOrders reads up to lastID, and returns the verdict on that record.
func readOrders(ctx context.Context, store *redis.Client, filter *logfence.Filter, lastID string) (verdict error) {
	records, err := store.XRange(ctx, orderStream, fmt.Sprintf("0-%d", filter.NextOffset()), lastID).Result()
	if err != nil {
		return err
	}
	for _, record := range records {
		var offset int64
		if _, err := fmt.Sscanf(record.ID, "0-%d", &offset); err != nil {
			return err
		}
		header, _ := record.Values[fence.HeaderName].(string)
		// A real reader applies the order if verdict is nil.
		if verdict = filter.CheckRecord(offset, fence.Resource{Lock: orderLock}, header); errors.Is(verdict, logfence.ErrMissingRecords) {
			break
		}
	}
	return verdict
}
