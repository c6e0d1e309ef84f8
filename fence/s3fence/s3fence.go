// Package s3fence fences data in an S3-compatible store. The store's conditions cover only one object, so one
// manifest object has both the high-water marks of a lock and the references to the current data.
// A holder writes data under new keys, and publishes it by replacing the manifest with If-Match.
package s3fence

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cinderholt/meridian/fence"
)

// These are the versions of document's encoding. A manifest of version 0.7.0 has no ID, and keeps its format.
// The holders of that version reject a newer one, whose ID they would drop.
const formatWithoutID, manifestFormat = 1, 2

// Location names a manifest, and the one lock that guards it.
type Location struct {
	Bucket, Key, Lock string
}

// Manifest is an open manifest. It is safe for concurrent use.
type Manifest struct {
	object   object
	lock     string
	id       string
	priority priorityObject
}

// document is the stored manifest.
type document struct {
	Format int    `json:"format"`
	Lock   string `json:"lock"`
	// ID tells a manifest from one that has replaced it.
	ID string `json:"id,omitempty"`
	// Revision gives each write a new ETag, so that no earlier write can take effect after it.
	Revision int64 `json:"revision,string"`
	// RecentWriteIDs has the IDs of the writes that created the latest revisions, up to Revision.
	RecentWriteIDs []string `json:"recent_write_ids,omitempty"`
	// ServedRequest is the last request for priority that a write has followed. It causes no further pause.
	ServedRequest priorityRequest `json:"served_request,omitzero"`
	Marks         fence.Marks     `json:"marks"`
	Content       json.RawMessage `json:"content"`
}

// Create is Open, but first stores a manifest with the content null if there is none. Call it once, when the data
// is set up. If it replaces a deleted manifest, every Manifest that was opened earlier fails.
func Create(ctx context.Context, store *s3.Client, location Location) (*Manifest, error) {
	manifest, err := probeLocation(ctx, store, location)
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(document{Format: manifestFormat, Lock: location.Lock, ID: rand.Text()})
	if err != nil {
		return nil, err
	}
	if _, err := manifest.object.writeIf(ctx, absentETag, data); err != nil && !errors.Is(err, errConflict) {
		return nil, err
	}
	return manifest.checkDocument(ctx)
}

// Open returns the manifest at location. It fails if that is missing or belongs to another lock, or if the store
// does not enforce conditional writes, which it tests on a temporary object beside the manifest.
func Open(ctx context.Context, store *s3.Client, location Location) (*Manifest, error) {
	manifest, err := probeLocation(ctx, store, location)
	if err != nil {
		return nil, err
	}
	return manifest.checkDocument(ctx)
}

// Read returns the current content of the manifest at location. It writes nothing and fences nothing, so it is for
// consumers that hold no lock.
func Read(ctx context.Context, store *s3.Client, location Location) (json.RawMessage, error) {
	stored, _, err := newManifest(store, location).readDocument(ctx)
	return stored.Content, err
}

// Advance raises the marks to claim and returns the content, or returns fence.ErrStaleToken. Once it has
// succeeded, no update of an earlier conflicting grant takes effect, nor one that had returned an error.
// After any other error, call it again.
func (m *Manifest) Advance(ctx context.Context, claim fence.Claim) (content json.RawMessage, err error) {
	return m.replaceDocument(ctx, claim, nil)
}

// Update replaces the content with the JSON that change returns, and raises the marks to claim, in one atomic
// step. It returns fence.ErrStaleToken if claim is stale, and fence.ErrInvalidArgument if it is shared.
//
// If another write intervenes, Update calls change again with the new content, until ctx ends. At most one of its results takes effect.
// After an error other than those two and change's own, the update may take effect or not. Call Advance and inspect the content to find out.
func (m *Manifest) Update(ctx context.Context, claim fence.Claim, change func(current json.RawMessage) (json.RawMessage, error)) error {
	if claim.Shared {
		return fmt.Errorf("%w: a shared grant of lock %q must not update the manifest", fence.ErrInvalidArgument, m.lock)
	}
	if change == nil {
		return fmt.Errorf("%w: change must not be nil", fence.ErrInvalidArgument)
	}
	_, err := m.replaceDocument(ctx, claim, change)
	return err
}

func newManifest(store *s3.Client, location Location) *Manifest {
	return &Manifest{
		object: object{store, location.Bucket, location.Key}, lock: location.Lock,
		priority: priorityObject{object: object{store, location.Bucket, location.Key + priorityKeySuffix}},
	}
}

func probeLocation(ctx context.Context, store *s3.Client, location Location) (*Manifest, error) {
	if location.Bucket == "" || location.Key == "" || location.Lock == "" {
		return nil, fmt.Errorf("%w: no field of location (%+v) may be empty", fence.ErrInvalidArgument, location)
	}
	manifest := newManifest(store, location)
	return manifest, probeConditions(ctx, manifest.object)
}

func (m *Manifest) checkDocument(ctx context.Context) (*Manifest, error) {
	stored, _, err := m.readDocument(ctx)
	if err != nil {
		return nil, err
	}
	m.id = stored.ID
	return m, nil
}

func (m *Manifest) readDocument(ctx context.Context) (stored document, etag string, err error) {
	data, etag, err := m.object.readData(ctx)
	if err != nil {
		return document{}, "", err
	}
	switch err := json.Unmarshal(data, &stored); {
	case err != nil:
		return document{}, "", fmt.Errorf("object %s is not a manifest: %w", m.object, err)
	case stored.Format != manifestFormat && stored.Format != formatWithoutID:
		return document{}, "", fmt.Errorf("object %s is not a manifest: its format (%d) must be %d or %d",
			m.object, stored.Format, formatWithoutID, manifestFormat)
	case stored.Lock != m.lock:
		return document{}, "", fmt.Errorf("%w: manifest %s belongs to lock %q, not %q", fence.ErrInvalidArgument, m.object, stored.Lock, m.lock)
	}
	return stored, etag, nil
}

// readOpenDocument fails if the manifest is not the one that was opened.
func (m *Manifest) readOpenDocument(ctx context.Context) (stored document, etag string, err error) {
	if stored, etag, err = m.readDocument(ctx); err == nil && stored.ID != m.id {
		err = fmt.Errorf("manifest %s was deleted and created again since Open, and has lost its marks: its ID is %q, not %q", m.object, stored.ID, m.id)
	}
	return stored, etag, err
}
