//go:build !linux

package access

func checkGrowable(string) error { return nil }
