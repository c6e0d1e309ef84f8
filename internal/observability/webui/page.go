// Package webui renders the read-only status page.
package webui

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	pageTimeout = 8 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

var (
	//go:embed static
	assets embed.FS
	//go:embed templates
	templates    embed.FS
	pageTemplate = template.Must(template.New("page.html").Funcs(templateFunctions).ParseFS(templates, "templates/*"))
)

// Source queries the cluster with the rights of the caller in the context.
type Source interface {
	clusterstatus.Source
	Get(context.Context, *meridianv1.GetRequest) (*meridianv1.LockState, error)
	List(context.Context, *meridianv1.ListRequest) (*meridianv1.ListPage, error)
}

type page struct {
	source     Source
	takeSample metrics.Sampler
	getConfig  func() *config.Config
	history    trafficHistory
	sets       setHistory
}

// NewPage returns the handler of the page.
func NewPage(source Source, takeSample metrics.Sampler, getConfig func() *config.Config) http.Handler {
	return &page{source: source, takeSample: takeSample, getConfig: getConfig}
}

// NewAssetHandler returns the handler of the paths under /static/.
func NewAssetHandler() http.Handler { return http.FileServerFS(assets) }

func (p *page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")

	q, err := parseQuery(request.URL.Query())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
	defer cancel()
	var body bytes.Buffer
	content := &view{Query: q, Time: time.Now().UTC()}
	if q.Namespace == "" {
		err = p.readCluster(ctx, content)
	} else {
		err = p.readNamespace(ctx, content)
	}
	if err == nil {
		content.Sets = p.sets.listSets(content.Report, content.Time)
		content.OtherGateways = listOtherGateways(p.getConfig(), content.Report, request.Header.Get(config.NodeDomainHeader), content.Query)
		err = pageTemplate.Execute(&body, content)
	}
	switch {
	case err == nil:
		header.Set("Content-Type", "text/html; charset=utf-8")
		_, _ = body.WriteTo(writer) // It fails only if the browser has disconnected.
	case connect.CodeOf(err) == connect.CodePermissionDenied:
		http.Error(writer, removeErrorCode(err).Error(), http.StatusForbidden)
	default:
		http.Error(writer, removeErrorCode(err).Error(), http.StatusServiceUnavailable)
	}
}

func (p *page) readCluster(ctx context.Context, content *view) error {
	startedAt := time.Now()
	sample, err := p.takeSample(ctx)
	if err != nil {
		return err
	}
	content.LockPath = lockSource{p.source}.resolvePath(ctx, content.Query.Lock)
	if content.Report, content.Lock, err = clusterstatus.BuildReportWithLock(ctx, lockSource{p.source}, content.LockPath); err != nil {
		return err
	}
	content.Traffic = p.history.measureTraffic(&trafficSample{takenAt: startedAt, groups: content.Groups, latencies: sample.Latencies})
	return nil
}

// readNamespace reads the report and the contents concurrently, because both wait for timeouts in a partition.
func (p *page) readNamespace(ctx context.Context, content *view) (err error) {
	namespace := content.Query.Namespace
	getReport := sync.OnceValues(func() (*clusterstatus.Report, error) {
		return clusterstatus.BuildNamespaceReport(ctx, p.source, namespace)
	})
	go func() { _, _ = getReport() }() // The last call returns the result.
	if q := &content.Query; q.Tab == tabLeaders && q.Set == "" {
		if report, err := getReport(); err == nil {
			q.Set = findFirstSet(report)
		}
	}
	content.Contents = readContents(ctx, p.source, content.Query)
	content.Report, err = getReport()
	return err
}

// findFirstSet returns "" if report has no election set.
func findFirstSet(report *clusterstatus.Report) string {
	for _, set := range report.ElectionSets {
		if set.Name != protocol.OmittedSetsName {
			return set.Name
		}
	}
	return ""
}
