//go:build countvisits

package lockstore

// CountsVisits is set by the build tag countvisits.
const CountsVisits = true
