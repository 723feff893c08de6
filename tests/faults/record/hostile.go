package record

// Each of these calls stands for all that an attacker did, and its Replies count how often it was heard.
const (
	Lie         Op = "lies of a replica"
	Impersonate Op = "lies of a revoked replica"
	Squat       Op = "calls with a key that is not to be trusted"
)
