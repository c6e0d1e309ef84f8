package driver

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
)

// Etcd is the Driver for etcd. An acquire and a release are one transaction each.
type Etcd struct {
	Endpoints []string
}

// Connect implements Driver.
func (d Etcd) Connect(_ context.Context, _ string, index int) (Connection, error) {
	client, err := dialEtcd(d.Endpoints[index%len(d.Endpoints)])
	if err != nil {
		return nil, err
	}
	return etcdConnection{client}, nil
}

// IsEtcdLeader reports whether the etcd server at endpoint is the leader.
func IsEtcdLeader(ctx context.Context, endpoint string) (bool, error) {
	client, err := dialEtcd(endpoint)
	if err != nil {
		return false, err
	}
	defer client.Close()
	status, err := client.Status(ctx, endpoint)
	return err == nil && status.Leader == status.Header.MemberId, err
}

func dialEtcd(endpoint string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
}

type etcdConnection struct{ client *clientv3.Client }

func (etcdConnection) EnsureNamespace(context.Context, string, string) error { return nil }

func (c etcdConnection) OpenSession(ctx context.Context, ttl time.Duration) (Session, error) {
	lease, err := c.client.Grant(ctx, int64(ttl.Seconds()))
	if err != nil {
		return nil, err
	}
	session, err := concurrency.NewSession(c.client, concurrency.WithLease(lease.ID))
	if err != nil {
		return nil, err
	}
	return etcdSession{session}, nil
}

func (c etcdConnection) Close() error { return c.client.Close() }

type etcdSession struct{ session *concurrency.Session }

func (s etcdSession) isLost() bool { return s.session.Ctx().Err() != nil }

func (s etcdSession) TryAcquire(path string, done func(Grant, error)) {
	go func() { done(s.createKey(path)) }()
}

func (s etcdSession) createKey(key string) (Grant, error) {
	response, err := s.commitIfCreatedAt(key, 0, clientv3.OpPut(key, "", clientv3.WithLease(s.session.Lease())))
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, ErrLocked
	}
	revision := response.Header.Revision
	return &peerGrant{token: revision, session: s, release: func() error {
		// The condition prevents an expired holder from deleting its successor's key.
		_, err := s.commitIfCreatedAt(key, revision, clientv3.OpDelete(key))
		return err
	}}, nil
}

func (s etcdSession) commitIfCreatedAt(key string, revision int64, operation clientv3.Op) (*clientv3.TxnResponse, error) {
	client := s.session.Client()
	return client.Txn(context.Background()).If(clientv3.Compare(clientv3.CreateRevision(key), "=", revision)).Then(operation).Commit()
}

func (s etcdSession) Campaign(ctx context.Context, path string) (Grant, error) {
	mutex := concurrency.NewMutex(s.session, path)
	if err := mutex.Lock(ctx); err != nil {
		return nil, err
	}
	return &peerGrant{token: mutex.Header().Revision, session: s, release: func() error {
		return mutex.Unlock(context.Background())
	}}, nil
}

func (s etcdSession) Close(ctx context.Context) error {
	s.session.Orphan()
	_, err := s.session.Client().Revoke(ctx, s.session.Lease())
	return err
}
