package deploy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.WSURLReadTimeout(stepTimeout),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE *.localhost, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopProcess := chromedp.NewExecAllocator(t.Context(), append(options, extraOptions...)...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return &browser{t, ctx}
}

// startBrowserAs imports the certificate of identity with the commands of docs/operating/status-page.md.
func startBrowserAs(t *testing.T, cluster *devcluster.Cluster, identity string) *browser {
	certificates, home := cluster.CertificateDirectory(), t.TempDir()
	require.NoError(t, pki.IssueClientCertificate(certificates, identity, time.Hour))
	database, archive := filepath.Join(home, ".pki", "nssdb"), filepath.Join(home, "meridian.p12")
	require.NoError(t, os.MkdirAll(database, 0o700))
	for _, arguments := range [][]string{
		{"openssl", "pkcs12", "-export", "-in", pki.GetCertificatePath(certificates, identity), "-inkey", pki.GetKeyPath(certificates, identity), "-out", archive, "-passout", "pass:"},
		{"certutil", "-d", "sql:" + database, "-N", "--empty-password"},
		{"certutil", "-d", "sql:" + database, "-A", "-n", "meridian", "-t", "C,,", "-i", pki.GetCertificatePath(certificates, pki.AuthorityName)},
		{"pk12util", "-d", "sql:" + database, "-i", archive, "-W", ""},
	} {
		runCommand(t, newCommand(t, nil, arguments...))
	}
	// This preference answers the dialog that selects a certificate.
	profile := filepath.Join(home, "profile")
	writeFile(t, filepath.Join(profile, "Default", "Preferences"),
		`{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"https://127.0.0.1:*,*": {"setting": {"filters": [{}]}}}}}}}`)
	return startBrowser(t, chromedp.Env("HOME="+home), chromedp.UserDataDir(profile))
}

// followLink clicks the displayed link in selector that has text, and waits for the next document.
func (b *browser) followLink(selector, text string) {
	b.t.Helper()
	b.leaveDocument(fmt.Sprintf(`[...$(%q).querySelectorAll("a")].find(link => link.checkVisibility() && link.textContent == %q).click()`, selector, text))
}

// submitSearch enters prefix into the form in selector, and waits for the next document.
func (b *browser) submitSearch(selector, prefix string) {
	b.t.Helper()
	b.leaveDocument(fmt.Sprintf(`$("%[1]s [name=prefix]").value = %[2]q, $("%[1]s button").click()`, selector, prefix))
}

func (b *browser) leaveDocument(script string) {
	b.t.Helper()
	b.evaluateScript(b.t, "window.isPrevious = true, "+script)
	waitUntil(b.t, func(t *assert.CollectT) {
		require.Equal(t, "true", b.evaluateScript(t, `!window.isPrevious && document.readyState == "complete"`))
	})
}

// requireWidth requires that no element extends beyond width.
func (b *browser) requireWidth(width int) {
	b.t.Helper()
	b.requireValue("", fmt.Sprintf(`[...document.querySelectorAll("body *")].filter(element => element.getBoundingClientRect().right > %d).map(element => element.outerHTML)`, width))
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// evaluateScript returns the script's value as a string. In script, $ is document.querySelector.
func (b *browser) evaluateScript(t require.TestingT, script string) string {
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("($ => String((%s)))(selector => document.querySelector(selector))", script)))
	require.NoError(t, err, script)
	return value
}

func (b *browser) requireValue(expected, script string) {
	b.t.Helper()
	require.Equal(b.t, expected, b.evaluateScript(b.t, script), script)
}

// waitForText waits until the document has loaded, with its style sheet, and the element is
// displayed with text that matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	waitUntil(b.t, func(t *assert.CollectT) {
		require.Regexp(t, pattern, b.evaluateScript(t, fmt.Sprintf(`document.readyState == "complete" && $(%[1]q).checkVisibility() && $(%[1]q).innerText`, selector)))
	})
}

// saveScreenshots keeps its files if the test runs with -artifacts.
func (b *browser) saveScreenshots(name string) {
	for _, scheme := range []string{"dark", "light"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia,
			emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}})
		require.NoError(b.t, err)
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		writeFile(b.t, filepath.Join(b.t.ArtifactDir(), name+"-"+scheme+".png"), string(image))
	}
}
