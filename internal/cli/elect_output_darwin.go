package cli

// observeStdoutEnd cannot tell whether another process has the former stdout open.
func observeStdoutEnd(_ bool, closeCopies func()) bool {
	closeCopies()
	return false
}
