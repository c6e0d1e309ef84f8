// Package buildinfo identifies this build.
package buildinfo

import "runtime/debug"

// releaseVersion is set by scripts/release.sh, with the linker's flag -X.
var releaseVersion string

// GetVersion returns the release's version, or else the module's.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
