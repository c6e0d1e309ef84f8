package directory

// LatestVersion is the newest format version of the global log that this release
// reads. A new log starts at it. Directory.Version has the version in force.
const LatestVersion = 2
