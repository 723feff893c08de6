// Package hostile has tests and nothing else: it pins the border's schema, and gives the
// coordinator what a hostile area or a careless dispatcher might send, and a gateway what a hostile
// coordinator might.
//
//	go test ./internal/testonly/hostile      the seeds, and each input that has ever failed
//	make fuzz                       a minute of new inputs for each target
//
// The tests in tests/privacy attack the same border on real processes.
package hostile
