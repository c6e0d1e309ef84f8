//go:build !countvisits

package workcount

// IsEnabled is set by the build tag countvisits.
const IsEnabled = false
