package deploy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.WSURLReadTimeout(stepTimeout),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE *.localhost"), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopProcess := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return &browser{t, ctx}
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
