// Package webui renders the read-only status page.
package webui

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/observability/metrics"
)

const (
	pageTimeout = 8 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

var (
	//go:embed static
	assets embed.FS
	//go:embed page.html
	pageSource   string
	pageTemplate = template.Must(template.New("page").Funcs(templateFunctions).Parse(pageSource))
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
	history    trafficHistory
}

// NewPage returns the handler of the page. Its query parameter "lock" names a
// lock to look up.
func NewPage(source Source, takeSample metrics.Sampler) http.Handler {
	return &page{source: source, takeSample: takeSample}
}

// NewAssetHandler returns the handler of the paths under /static/.
func NewAssetHandler() http.Handler { return http.FileServerFS(assets) }

func (p *page) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")

	ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
	defer cancel()
	var body bytes.Buffer
	content, err := p.buildView(ctx, request.URL.Query().Get("lock"))
	if err == nil {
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

func (p *page) buildView(ctx context.Context, lockPath string) (*view, error) {
	startedAt := time.Now()
	sample, err := p.takeSample(ctx)
	if err != nil {
		return nil, err
	}
	lockPath = lockSource{p.source}.resolvePath(ctx, lockPath)
	report, diagnosis, err := clusterstatus.BuildReportWithLock(ctx, lockSource{p.source}, lockPath)
	if err != nil {
		return nil, err
	}
	content := &view{Report: report, Time: startedAt.UTC(), LockPath: lockPath, Lock: diagnosis}
	content.Traffic = p.history.measureTraffic(&trafficSample{takenAt: startedAt, groups: report.Groups, latencies: sample.Latencies})
	return content, nil
}
