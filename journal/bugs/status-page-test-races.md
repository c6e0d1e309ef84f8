# `TestStatusPage` failed now and then

**Found by** CI: `Could not find node with given id (-32000)` in the second lookup of `checkLookup`.

**Cause.** The test was wrong, not the page. The lookup form loads a new document, and the test went on as soon as the
expected text appeared, which can be before the document has loaded. That allowed two races:

- Chromium invalidates every node ID when it has parsed a document. `chromedp.SendKeys` could look up the input before that and focus it afterwards.
- Without the style sheet, the list of waiters does not scroll, so the next check read a `scrollTop` of 0.

A loop over `checkLookup` and the scroll position on four loaded CPUs failed in 3 of 3 runs within 21 s: once with CI's error, and twice by the second race.

**Fix.** `waitForText` also waits until the document has loaded. The lookup focuses the input by script, asserts the focus, and sends the same
key events without a node ID. Every assertion remains. The same loop then passed 300 of 300 iterations.

Two more changes in the package come from reading, without an observed failure. Chromium has the package's `stepTimeout` to start, not the
library's 20 s. `grantToDeployer` waits until the API server's authorizer knows the user's first role, as one of its two tests already did.
