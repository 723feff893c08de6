# B513: a key or a name that was not UTF-8 gave a traceback

**Found by** an independent test of the Python client.

**How it showed.** `Client.run(key="\udcff")` raised `UnicodeEncodeError`. So did a scenario or a run's id, and commands such as `follow`, which exited with status 1.

**Cause.** Python keeps an undecodable byte as a lone surrogate, which no message can hold.

**Fix.** `Client` raises `BadRequestError` and names the parameter. A command quotes the argument, and exits with status 2.
It does so only once the argument is needed as text, since a path may have any bytes.

**Test.** `test_text_with_an_undecodable_byte` and `test_an_argument_that_is_not_utf8_is_bad_input`, both seen to fail before.

**Limits.** `Coordinator`, `ControlRoom` and `Gateway`, which deal in the API's own messages, still pass on the error of Protocol Buffers.
