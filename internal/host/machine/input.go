package machine

import "fmt"

// InputError says what is wrong with a request, naming the file and field. Nothing has been
// changed, and no retry can mend it.
type InputError struct{ error }

// InputErrorf returns an InputError.
func InputErrorf(format string, args ...any) error { return InputError{fmt.Errorf(format, args...)} }
