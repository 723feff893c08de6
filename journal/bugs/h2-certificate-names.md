# H2: a certificate's name crashed the coordinator

**State:** fixed.

**How it showed.** An area issued itself a certificate named `%FF`. The name went into a refusal's reason, which
protobuf cannot encode, and each leader in turn died on it. The same name spoiled the health report for everybody.

**Cause.** `identity.Parse` took any bytes. `store.Record` panicked on text that is not UTF-8, and nothing caught a
panic in an effect.

**Fix.** Every segment of an identity must be printable UTF-8, as the command that issues certificates already required,
so the handshake turns such a certificate away. `store.Record` replaces what is not UTF-8, so no quoted text can keep a
run from its outcome. A panic in one of a run's effects refuses that run alone. Any other panic in an event or an
effect, at the coordinator or a gateway, ends the term and not the process, and the next term starts from the store.

**Tests.** In `internal/testonly/hostile`: `FuzzCertificateNames`, `TestARunIsRefusedEvenIfItsReasonIsNotText` and
`TestAPanicWhileARunIsStoredRefusesThatRunAlone`. In `internal/host/machine`: `TestAPanicEndsTheLoopAndNotTheProcess`.

**Cost.** A certificate that was made by hand with such a name no longer works.

**A second reader** read the other places where a partner's text is stored or shown, and found nothing. Catching panics
had made the simulator blind to those in a gateway's effects, so it now fails when a gateway logs one.

**A third reader** called a running coordinator with thirteen odd names in each of an area's roles, and with paths and
headers that are not UTF-8. Its health report, overview and status stayed readable, and the next run committed.
