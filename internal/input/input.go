// Package input marks the errors that no retry can mend.
package input

import "fmt"

// Error says what is wrong with a request, naming the file and field. Nothing has been changed.
type Error struct{ error }

// Errorf returns an Error.
func Errorf(format string, args ...any) error { return Error{fmt.Errorf(format, args...)} }
