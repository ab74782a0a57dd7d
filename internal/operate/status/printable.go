package status

// Printable keeps what another process wrote from steering the terminal.
func Printable(text string) string { return printable(text) }
