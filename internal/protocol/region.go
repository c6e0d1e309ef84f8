package protocol

import "hash/crc32"

// RegionID stands for the name of a region in batches and lock tables. 0 is an unknown region.
type RegionID uint32

// GetRegionID never returns 0. Two regions with the same ID treat each other's sessions as local, which is safe.
func GetRegionID(name string) RegionID { return RegionID(crc32.ChecksumIEEE([]byte(name)) | 1) }

// IsRemoteFrom reports whether id is a known region other than local.
func (id RegionID) IsRemoteFrom(local RegionID) bool { return id != 0 && id != local }
